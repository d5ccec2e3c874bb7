"""A controller or a primary that lacks part of the fabric's state gives no wrong answer."""

import base64
import json
import pathlib
import tempfile

import pytest

from harness import SCENARIO, Cluster, serialize_frame, wait_until
from monitoring_support import (FIREWALL, NAT, get_endpoints, make_request, pause_daemons,
                                restart_without_first_controller, run_zinnia, start_zinnia)

TRACE_ARGUMENTS = ["--from", "lan", "udp", "10.0.0.1:1000", "192.0.2.1:7000"]


@pytest.fixture(name="cluster")
def start_cluster_without_spares():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory), SCENARIO.replace("count: 6", "count: 3"))
        yield cluster
        cluster.stop_processes()


def get_api_error(cluster, *arguments):
    try:
        cluster.call_api(*arguments)
    except RuntimeError as error:
        return str(error)
    return ""


def test_a_primary_that_no_backup_confirms_answers_no_query(cluster, create_slice):
    tenant = create_slice(NAT)
    commands = [[verb, tenant.spec["name"], *options] for verb, options in
                [("flows", []), ("mappings", []), ("trace", TRACE_ARGUMENTS)]]
    for command in commands:
        run_zinnia(cluster, *command)
    # The primary cannot distinguish this from a partition in which the backups have deposed it.
    with pause_daemons(cluster, tenant.get_vswitch()["backups"]):
        for command in commands:
            run_zinnia(cluster, *command, "--retry-timeout", "0", exit_code=5)
    tenant.wait_until_protected()
    run_zinnia(cluster, *commands[0], "--retry-timeout", "50s")


def test_a_primary_without_backups_answers_stale_queries(cluster, create_slice):
    tenant = create_slice(NAT)
    # Its barrier commits the whole log.
    confirmed_page = cluster.call_api("GET", f"{tenant.path}/mappings")
    with pause_daemons(cluster, tenant.get_vswitch()["backups"]):
        assert cluster.call_api("GET", f"{tenant.path}/mappings?stale=true") == confirmed_page
        for verb in ("flows", "mappings"):
            run_zinnia(cluster, verb, tenant.spec["name"], "--stale")


def test_a_stale_mapping_log_ends_with_the_committed_records(cluster, create_slice):
    tenant = create_slice(NAT)
    tenant.lan.send_packets(make_request(1000))
    tenant.wan.receive_packet()
    with pause_daemons(cluster, tenant.get_vswitch()["backups"]):
        tenant.lan.send_packets(make_request(1001))
        # This request's barrier stays uncommitted too.
        assert "503" in get_api_error(cluster, "GET", f"{tenant.path}/mappings")
        page = cluster.call_api("GET", f"{tenant.path}/mappings?stale=true")
    assert [record["inside_port"] for record in page["records"]] == [1000]
    assert int(page["end_sequence"]) == 2


def test_commands_leave_a_controller_that_is_cut_off_from_a_gateway(cluster, create_slice,
                                                                    tmp_path):
    tenant = create_slice(FIREWALL)
    name = tenant.spec["name"]
    restart_without_first_controller(cluster, "gw1")
    endpoints = ",".join(get_endpoints(cluster))
    (tmp_path / "slice.json").write_text(json.dumps(tenant.spec))
    run_zinnia(cluster, "apply", "-f", tmp_path / "slice.json", "--wait", "--timeout", "50s",
               endpoint=endpoints)
    run_zinnia(cluster, "rotate-key", name, "--timeout", "50s", endpoint=endpoints)
    assert "Delivered to wan" in run_zinnia(cluster, "trace", name, *TRACE_ARGUMENTS,
                                            endpoint=endpoints)


@pytest.mark.parametrize("gateway", ["gw1", "gw2"])
def test_a_trace_invents_no_drop_at_a_gateway_that_it_cannot_see(cluster, create_slice, gateway):
    tenant = create_slice(FIREWALL)
    restart_without_first_controller(cluster, gateway)
    # Peers may suspect the gateway's address until its new process has answered them.
    wait_until(lambda: "cannot tell" in run_trace(cluster, tenant), "an error from the trace")


def run_trace(cluster, tenant):
    frame = base64.b64encode(serialize_frame(make_request(1000))).decode()
    return get_api_error(cluster, "POST", f"{tenant.path}/trace",
                         {"attachment": "lan", "frame": frame})


def test_a_controller_without_switches_leaves_a_new_slice_to_the_others(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    spec = json.loads(json.dumps(tenant.spec).replace(tenant.spec["name"], "other"))
    for name in ("s1", "s2", "s3", "gw1", "gw2"):
        restart_without_first_controller(cluster, name)
    wait_until(lambda: ": 503 " in get_api_error(cluster, "POST", "slices/other/check", spec),
               "status 503")


def test_a_deleted_switch_is_not_unreachable(cluster, create_slice):
    tenant = create_slice(FIREWALL, backups=1)
    primary = tenant.get_vswitch()["primary"]
    run_zinnia(cluster, "drain", primary)
    cluster.kill_switch(primary)
    assert tenant.get_statistics()["unreachable_switches"] == [primary]
    wait_until(lambda: not get_api_error(cluster, "POST", "operations", {"delete_switch": primary}),
               f"{primary} is deleted")
    assert primary not in tenant.get_statistics()["unreachable_switches"]


def test_a_restarted_controller_says_that_it_may_lack_drops(cluster, create_slice):
    """OPS-95"""
    tenant = create_slice(FIREWALL, backups=1)
    primary = tenant.get_vswitch()["primary"]
    run_zinnia(cluster, "drain", primary)
    cluster.kill_switch(primary)
    assert not tenant.get_statistics().get("drops_incomplete")
    cluster.launch_switch("c1", cluster.kill_switch("c1"))
    process = start_zinnia(cluster, "describe", "slice", tenant.spec["name"],
                           "--retry-timeout", "50s")
    assert "Total drops: unknown" in process.communicate()[0]
    assert tenant.get_statistics()["drops_incomplete"]


def test_a_restarted_controller_says_that_it_lacks_events(cluster, create_slice):
    create_slice(FIREWALL)
    cluster.launch_switch("c1", cluster.kill_switch("c1"))
    process = start_zinnia(cluster, "events", "--retry-timeout", "50s")
    assert "Earlier events may be missing" in process.communicate()[1]
    run_zinnia(cluster, "cordon", "s1")
    assert not cluster.call_api("GET", "events?limit=1")["incomplete"]


def test_a_gateway_that_only_other_controllers_reach_raises_no_event(cluster):
    restart_without_first_controller(cluster, "gw1")
    spec = {"name": "acme", "links": [{"from": "lan", "to": "edge.inside"},
                                      {"from": "edge.outside", "to": "wan"}],
            "vswitches": [{"name": "edge"}],
            "attachments": [
                {"name": "lan", "gateway": "gw1",
                 "stream": {"listen": f"unix:{cluster.directory}/lan"}},
                {"name": "wan", "gateway": "gw2",
                 "stream": {"listen": f"unix:{cluster.directory}/absent/wan"}}]}
    path = cluster.directory / "slice.json"
    path.write_text(json.dumps(spec))
    run_zinnia(cluster, "apply", "-f", path, endpoint=get_endpoints(cluster)[1])
    # `wan` cannot listen, which the controller learns no earlier than the state of `lan`.
    assert wait_until(
        lambda: [event["switch_name"] for event in cluster.call_api("GET", "events")["events"]
                 if event["type"] == "AttachmentDown"], "AttachmentDown") == ["gw2"]
