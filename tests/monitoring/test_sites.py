"""The commands and metrics of sites and racks."""

import time

import pytest

from monitoring_support import FIREWALL, run_zinnia, run_zinnia_json, sum_metric


def test_a_site_has_less_headroom_after_its_largest_failure(cluster, create_slice):
    create_slice(FIREWALL)
    (site,) = run_zinnia_json(cluster, "get", "sites")["sites"]
    assert site["switches"]["headroom_after_failure"] <= site["switches"]["headroom"] <= 1
    assert site["switches"]["largest_failure"].startswith("machine ")
    header, row = run_zinnia(cluster, "get", "sites").splitlines()
    assert "AFTER-FAILURE" in header
    assert row.split()[:6] == ["core", "in", "service", "0", "1", "2"]
    assert 0 < sum_metric(cluster, 'zinnia_site_headroom_ratio{site="core",pool="switches"}') <= 1


@pytest.mark.parametrize("arguments, exit_code, error", [
    ("drain --rack r1", 3, "no switch runs with --rack"),
    ("drain --site core --to-sites cor,west", 3, 'unknown site "cor"'),
    ("drain --to-sites core s1", 2, "needs the drain of a site"),
])
def test_an_invalid_drain_cordons_nothing(cluster, arguments, exit_code, error):
    assert error in run_zinnia(cluster, *arguments.split(), exit_code=exit_code)
    assert "cordoned" not in run_zinnia(cluster, "get", "switches")


def test_a_site_has_its_own_schedule(cluster):
    def read_times():
        (site,) = run_zinnia_json(cluster, "get", "sites")["sites"]
        return site["consolidate_at"], site["spread_at"]

    # Half a day away, so that no spread starts.
    spread_at = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
    run_zinnia(cluster, "settings",
               f"site_schedules=[{{site: core, consolidate_at: off, spread_at: '{spread_at}'}}]")
    assert read_times() == ("", spread_at)
    run_zinnia(cluster, "settings", "site_schedules=[{site: core}]")
    assert read_times() == ("", "")
