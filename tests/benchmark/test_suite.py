"""The logic of benchmarks/suite.py, with prepared reports instead of clusters."""

import argparse
import json
import os
import pathlib
import re
import subprocess

import pytest
import yaml

import functions
import kernel_sections
import lab_sections
import run
import suite
from event_scenarios import EVENT_SCENARIOS
from summary import Figure, Summary

BINARY_DIRECTORY = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"])


def make_report(p99_us=1000, delivered=100, violations=(), **packets):
    return {"valid": True, "violations": list(violations),
            "packets": {"sent": 100, "delivered": delivered, **packets},
            "steady": {"one_way_p99_us": p99_us, "one_way_p50_us": 100,
                       "bytes_per_firewall_entry": 57, "packets_per_total_core_s": 1.8e6}}


def make_session(run_scenario, **options):
    session = lab_sections.Session(argparse.Namespace(**{"full": False, "runs": 1, **options}))
    session.run_scenario = run_scenario
    return session


def list_rows(summary):
    return [[cell.strip() for cell in line.split("|")[1:-1]]
            for line in summary.format_markdown().splitlines()[2:] if line.startswith("|")]


def test_every_run_must_meet_a_target():
    summary = Summary()
    for value in (0.5, 1.25, 1234.5678):
        summary.add_value("a", Figure("delay", at_most=1), value)
        summary.add_value("a", Figure("rate", at_least=1), value)
    summary.add_value("b", Figure("loss", at_most=0), 0)
    summary.add_value("b", Figure("control"), 2)
    assert list_rows(summary) == [
        ["a", "delay", "3", "1.25 (0.5 to 1,235)", "at most 1", "no, only in 1"],
        ["a", "rate", "3", "1.25 (0.5 to 1,235)", "at least 1", "no, only in 2"],
        ["b", "loss", "1", "0", "at most 0", "yes"],
        ["b", "control", "1", "2", "", ""]]


def test_failed_runs_are_listed_and_left_out():
    excess = {"bystander_worst_second_p99": 3500, "control_bystander_worst_second_p99": 1000}
    reports = [{"valid": False, "invalid_reason": "too slow"}, make_report(violations=["1 lost"]),
               {**make_report(), "excess_us": excess}]
    session = make_session(lambda name, scenario, seed: reports[seed], runs=3)
    lab_sections.measure_events(session, {"wan-copy": EVENT_SCENARIOS["wan-copy"]})
    assert [row[2:] for row in list_rows(session.summary)] == [["1", "2.5", "at most 2", "no"]]
    assert session.summary.format_markdown().endswith("- wan-copy: too slow\n- wan-copy: 1 lost\n")


def test_a_missing_figure_is_a_failure():
    session = make_session(lambda name, scenario, seed: make_report())
    lab_sections.measure_events(session, {"wan-copy": EVENT_SCENARIOS["wan-copy"]})
    assert session.summary.failures == ["wan-copy: the report has no field 'excess_us'"]


def test_relative_figures_and_those_of_tenants():
    def compute_last_figure(name, report):
        return EVENT_SCENARIOS[name].figures[-1].compute_value(report)

    for control_us, expected_ms in [(100, 0.2), (600, 0.1)]:
        excess = {"move_max_median": 700, "control_max_median": control_us}
        assert compute_last_figure("move-10k", {"excess_us": excess}) == pytest.approx(expected_ms)
    assert compute_last_figure("move-storm", {"moves": {"committed": 3, "aborted": 1}}) == 75
    assert compute_last_figure(
        "nightly", {"placement": {"switches_after": 30, "lower_bound": 20}}) == 1.5
    tenants = [{"name": name, "worst_delay_ms": delay_ms}
               for name, delay_ms in [("acme", 9000), ("bystander1", 7), ("bystander2", 11)]]
    assert compute_last_figure("nat-overload", {"tenants": tenants}) == 11


def test_many_slices_also_runs_with_twice_the_tenants():
    session = make_session(lambda name, scenario, seed: {**make_report(), "placement": {
        "creation_s": scenario["tenants"][0]["count"] / 100, "safe_to_stop_s": 1}})
    lab_sections.measure_events(session, {"many-slices": EVENT_SCENARIOS["many-slices"]})
    assert [[row[0], *row[3:]] for row in list_rows(session.summary) if "Creation" in row[1]] == [
        ["many-slices", "20", "at most 20", "yes"], ["many-slices-4000", "40", "", ""]]


def test_the_vxlan_comparison_alternates_and_divides_the_medians(monkeypatch):
    order = []
    values = iter([1, 9, 2, 4, 6, 3])

    def run_program(session, name, system):
        order.append(system)
        return dict.fromkeys(kernel_sections.VXLAN_FIGURES, next(values))

    monkeypatch.setattr(kernel_sections, "run_program", run_program)
    session = make_session(None, runs=3)
    kernel_sections.measure_vxlan_router(session)
    assert order == ["linux", "zinnia"] * 3
    assert [row[3:] for row in list_rows(session.summary) if "over" in row[0]] == [
        ["2", "at least 1", "yes"], ["2", "at least 4", "no"], ["2", "at least 0.95", "yes"],
        ["2", "at most 2", "yes"]]


def test_the_lane_comparison_divides_the_medians(monkeypatch):
    values = iter([1, 9, 2, 4, 6, 3])
    monkeypatch.setattr(kernel_sections, "run_program", lambda session, name, lane_count:
                        dict.fromkeys(("tcp_gbit_s", "udp_mpps"), next(values)))
    session = make_session(None, runs=3)
    kernel_sections.measure_vxlan_lanes(session)
    assert [row[3:] for row in list_rows(session.summary) if "over" in row[0]] == [
        ["2", "at least 3", "no"]] * 2


def test_every_figure_is_a_field_of_the_report():
    definitions = (run.ROOT / "proto/zinnia/report.proto").read_text()
    paths = [path for scenario in EVENT_SCENARIOS.values() for item in scenario.figures
             for path in (item.field, item.control) if path]
    for group, field in (path.split(".") for path in paths):
        message = re.search(rf"(\w+) {group} = ", definitions)[1]
        assert re.search(rf"message {message} {{[^}}]* {field} = ", definitions), field


def test_the_lab_accepts_every_changed_scenario(tmp_path):
    scenarios = [functions.make_scenario(case, 2) for case in functions.CASES.values()]
    scenarios += [run.load_scenario(name, run.Overrides(repeat=settings.quick_repeat_count))
                  for name, settings in EVENT_SCENARIOS.items()]
    scenarios += [run.load_scenario(name, run.Overrides(hold_s=3, rate=rate))
                  for name, rate in kernel_sections.DEFAULT_RATES.items()]
    scenarios += [run.load_scenario(name, run.Overrides(controllers=variant))
                  for name, settings in EVENT_SCENARIOS.items() if settings.has_controller_variants
                  for variant in run.CONTROLLER_VARIANTS]
    path = tmp_path / "scenario.yaml"
    for scenario in scenarios:
        path.write_text(yaml.safe_dump(scenario))
        subprocess.run([BINARY_DIRECTORY / "zinnia-lab", "validate", path], check=True,
                       stdout=subprocess.DEVNULL)


def measure_lossless_rates(make_trial_report, **options):
    """The search finds 4M. Returns the session and the duration and rate of each throughput run."""
    trials = []

    def run_scenario(name, scenario, seed):
        rate = scenario["tenants"][0]["traffic"].get("packets_per_s")
        if name == "throughput":
            trials.append((scenario["duration_s"], rate))
        if "search" in scenario:
            return {**make_report(), "search": {"highest_lossless_rate": 4e6}}
        return make_trial_report(rate) if name == "throughput" else make_report()

    session = make_session(run_scenario, **options)
    lab_sections.measure_lossless_rates(session)
    return session, trials


@pytest.mark.parametrize("overload", [make_report(p99_us=5000), make_report(delivered=99),
                                      {"valid": False, "invalid_reason": "too slow"}])
def test_a_quick_search_reports_only_a_rate_that_lasted_30_s(overload):
    session, trials = measure_lossless_rates(
        lambda rate: overload if rate > 3.5e6 else make_report())
    assert trials == [(3, None), (30, 4e6), (30, 3.6e6), (30, 3.24e6)]
    assert session.lossless_rates["throughput"] == 3.24e6
    assert not session.summary.failures


def test_a_quick_search_raises_a_rate_that_lasted():
    session, trials = measure_lossless_rates(
        lambda rate: make_report(p99_us=9000 if rate > 4.5e6 else 1000))
    assert trials == [(3, None), (30, 4e6), (30, 4_444_444), (30, 4_938_271)]
    assert session.lossless_rates["throughput"] == 4_444_444


def test_a_full_search_holds_every_trial_for_30_s():
    session, trials = measure_lossless_rates(None, full=True)
    assert trials == [(30, None)]
    assert session.lossless_rates["throughput"] == 4e6


@pytest.mark.parametrize("report, trial_count", [
    (make_report(p99_us=9000), 5), (make_report(violations=["reordered"], reordered=1), 2)])
def test_a_search_fails_without_a_lasting_rate_or_after_a_broken_promise(report, trial_count):
    session, trials = measure_lossless_rates(lambda rate: report)
    assert len(trials) == trial_count
    assert "throughput" not in session.lossless_rates
    assert len(session.summary.failures) == 1


def test_the_peer_comparison_alternates_and_divides_by_cpu_time(monkeypatch):
    order = []

    def run_program(session, name, firewall, attachment, workload, flow_count):
        order.append(firewall)
        cpu_s = {"nftables": 2, "zinnia": 8}[firewall] * (2 if "vxlan" in attachment else 1)
        return {"packet_count": 600_000, "flow_count": 200_000, "duration_s": 1, "cpu_s": cpu_s}

    def run_scenario(name, scenario, seed):
        order.append("zinnia")
        return make_report()

    monkeypatch.setattr(kernel_sections, "run_program", run_program)
    session = make_session(run_scenario, runs=2)
    session.lossless_rates["throughput"] = 5e6
    kernel_sections.measure_peer(session)
    assert {row[0]: row[3].split()[0] for row in list_rows(session.summary)
            if row[1] == "Ratio"} == {
        "packets, stream at 5.00M/s": "6", "packets, stream at 1.00M/s": "6",
        "packets, TAP": "0.25", "packets, VXLAN": "0.25", "new flows, stream at 1.00M/s": "6"}
    assert ("nftables", "nftables") not in zip(order, order[1:])


def test_a_session_keeps_the_report_and_the_plot(tmp_path, monkeypatch):
    def run_scenario(scenario, seed, options, page_path):
        page_path.write_text("<h1>Report</h1>\n<svg><path/></svg>\n<pre></pre>")
        return make_report()

    monkeypatch.setattr(run, "run_scenario", run_scenario)
    session = lab_sections.Session(argparse.Namespace(output_directory=tmp_path))
    session.run_scenario("hot-firewall", {}, 0)
    assert json.loads((tmp_path / "001-hot-firewall.json").read_text()) == make_report()
    assert (tmp_path / "move-delay.svg").read_text() == "<svg><path/></svg>\n"


def test_sections_run_in_a_fixed_order_and_are_checked(monkeypatch, capsys):
    def parse_sections(*arguments):
        return suite.parse_options([*arguments, f"--binary-directory={BINARY_DIRECTORY}"]).sections

    monkeypatch.setattr(os, "geteuid", lambda: 0)
    assert parse_sections() == list(suite.SECTIONS)
    assert parse_sections("peer", "lossless") == ["lossless", "peer"]
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    assert parse_sections("moves") == ["moves"]
    for section, message in [("peer", "need root"), ("speed", "unknown section 'speed'")]:
        with pytest.raises(SystemExit):
            parse_sections(section)
        assert message in capsys.readouterr().err
