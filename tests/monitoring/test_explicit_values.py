"""An explicit zero or empty value never stands for a default or for "everything"."""

import copy
import json

import pytest

from monitoring_support import FIREWALL, run_zinnia

RULE = ("vswitches", 0, "functions", 0, "firewall", "rules", 0)
REFUSED_VALUES = [
    ((*RULE, "source"), None), ((*RULE, "source"), []), ((*RULE, "source"), [None]),
    ((*RULE, "source"), [[]]), ((*RULE, "destination"), []), ((*RULE, "destination_ports"), []),
    ((*RULE, "sourcePorts"), []), ((*RULE, "from"), None),
    (("limits", "packets_per_s"), 0), (("limits", "packets_per_s"), "0"),
    (("limits", "flows"), None), (("backups",), 0), (("max_rtt_ms",), 0),
    (("site_diversity",), None), (("vswitches", 0, "site"), ""),
    (("attachments", 0, "addresses"), []), (("backups",), ""), (("backups",), False),
]


def test_files_and_the_api_refuse_the_same_values(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL, limits={})
    for keys, value in REFUSED_VALUES:
        parent = spec = copy.deepcopy(tenant.spec)
        for key in keys[:-1]:
            parent = parent[key]
        parent[keys[-1]] = value
        with pytest.raises(RuntimeError, match=f"400 .*{keys[-1]}"):
            cluster.call_api("PUT", tenant.path, spec)
        (tmp_path / "slice.yaml").write_text(json.dumps(spec))
        assert keys[-1] in run_zinnia(cluster, "apply", "-f", tmp_path / "slice.yaml", exit_code=2)
    assert tenant.get_view()["generation"] == "1"


def test_a_specification_from_the_api_can_be_sent_back(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    reply = cluster.call_api("PUT", tenant.path, tenant.get_view()["spec"])
    assert reply["outcome"] == "OUTCOME_UNCHANGED"


def test_an_empty_selector_does_not_select_everything(cluster):
    assert "--site" in run_zinnia(cluster, "consolidate", "--dry-run", "--site", "", exit_code=2)
    with pytest.raises(RuntimeError, match="400 .*consolidate.site.*every site"):
        cluster.call_api("POST", "operations", {"dry_run": True, "consolidate": {"site": ""}})
    with pytest.raises(RuntimeError, match="400 .*limit"):
        cluster.call_api("GET", "moves?limit=0")
