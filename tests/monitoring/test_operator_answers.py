"""Dry runs, settings, health and events tell the operator what is true."""

import copy
import json
import shutil
import subprocess

from harness import wait_until
from monitoring_support import BINARY_DIRECTORY, FIREWALL, run_zinnia, run_zinnia_json


def list_event_types(cluster, tenant):
    return [event["type"] for event in cluster.call_api("GET", "events")["events"]
            if event["slice"] == tenant.spec["name"]]


def test_a_dead_gateway_makes_its_slice_unavailable_and_raises_events(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    cursor = cluster.call_api("GET", "events")["next_cursor"]
    arguments = cluster.kill_switch("gw1")
    try:
        reply = cluster.call_api("GET", f"events?cursor={cursor}&wait_s=30")
        assert [(event["type"], event["switch_name"]) for event in reply["events"]] == [
            ("AttachmentDown", "gw1")]
        assert cluster.call_api("GET", f"events?cursor={reply['next_cursor']}")["events"] == []
        assert tenant.get_view()["health"] == "HEALTH_UNAVAILABLE"
        trace = run_zinnia_json(cluster, "trace", tenant.spec["name"], "--from", "lan", "icmp",
                                "10.0.0.2", "192.0.2.1")
        assert (trace["deliveries"], trace["drops"]) == ([], {"attachment_down": "1"})
    finally:
        cluster.start_switch("gw1", arguments)
    wait_until(lambda: "AttachmentReady" in list_event_types(cluster, tenant), "AttachmentReady")
    assert list_event_types(cluster, tenant).count("AttachmentDown") == 1


def test_a_dry_run_of_a_blocked_drain_fails(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    run_zinnia(cluster, "drain", tenant.get_vswitch()["primary"], "--dry-run")
    assert "the drain would fail" in run_zinnia(cluster, "drain", "--site", "core", "--dry-run",
                                                exit_code=4)


def test_apply_names_the_functions_whose_state_it_discards(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL, {"meter": {}})
    path = tmp_path / "slice.yaml"

    def list_discarded_functions(text):
        path.write_text(text)
        reply = run_zinnia_json(cluster, "apply", "--dry-run", "-f", path)
        return reply["results"][0]["discarded_functions"]

    assert list_discarded_functions(json.dumps({**tenant.spec, "description": "changed"})) == []
    assert list_discarded_functions(json.dumps(tenant.spec).replace('"edge', '"border')) == [
        "edge/firewall", "edge/meter"]
    spec = copy.deepcopy(tenant.spec)
    spec["vswitches"][0]["functions"][1]["name"] = "billing"
    assert list_discarded_functions(json.dumps(spec)) == ["edge/meter"]
    assert "would discard the flow state of edge/meter" in run_zinnia(
        cluster, "apply", "--dry-run", "-f", path)
    assert "discarded the flow state of edge/meter" in run_zinnia(cluster, "apply", "-f", path)


def test_off_disables_a_schedule(cluster):
    run_zinnia(cluster, "settings", "consolidate_at=off", "rebalance_interval_s=3600")
    settings = run_zinnia_json(cluster, "settings", "rebalance_interval_s=off")
    assert (settings["consolidate_at"], settings["rebalance_interval_s"]) == ("", 0)


def test_an_acknowledged_state_loss_leaves_the_status_until_the_next_one(cluster, create_slice):
    tenant = create_slice(FIREWALL)

    def is_loss_reported():
        return "StateLost" in str(cluster.call_api("GET", "status")["problems"])

    for _ in range(2):
        view = tenant.get_vswitch()
        commands = {name: cluster.kill_switch(name) for name in [*view["backups"], view["primary"]]}
        for name, arguments in commands.items():
            cluster.launch_switch(name, arguments)
        wait_until(is_loss_reported, "StateLost")
        tenant.wait_until_protected()
        run_zinnia(cluster, "acknowledge", f"{tenant.spec['name']}/absent", exit_code=3)
        assert is_loss_reported()
        run_zinnia(cluster, "acknowledge", tenant.spec["name"])
        assert not is_loss_reported()
    assert [name for name in list_event_types(cluster, tenant) if name.startswith("StateLos")] == [
        "StateLost", "StateLossAcknowledged"] * 2


def test_a_command_does_not_choose_between_a_lab_and_another_cluster(cluster, tmp_path):
    shutil.copytree(cluster.directory / "zinnia", tmp_path / "zinnia")
    shutil.copy(tmp_path / "zinnia" / "lab.yaml", tmp_path / "zinnia" / "config.yaml")

    def run_drain(*options):
        return subprocess.run(
            [BINARY_DIRECTORY / "zinnia", "drain", "--machine", "host1", "--dry-run", *options],
            env={"XDG_CONFIG_HOME": str(tmp_path)}, text=True, capture_output=True, check=False)

    assert "two clusters are configured" in run_drain().stderr
    assert run_drain("--config", tmp_path / "zinnia" / "lab.yaml").returncode == 0
