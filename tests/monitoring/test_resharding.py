"""Splits and merges as an operator requests and observes them."""

import os
import pathlib
import re
import subprocess

import pytest
from scapy.layers.inet import IP

from harness import Attachment, start_child, wait_until
from monitoring_support import FIREWALL, pause_daemons, run_zinnia, run_zinnia_json, sum_metric
from nat_support import SERVER, make_udp

HOSTS = [f"10.0.0.{index}" for index in range(1, 61)]
NAT = {"nat": {"pool": ["203.0.113.0/29"], "timeouts": {"udp_s": 900}}}


def create_mappings(tenant, port=1000):
    """Returns the outside address and port of each host."""
    mappings = {}
    for host in HOSTS:
        tenant.lan.send_packets(make_udp(host, port))
        translated = tenant.wan.receive_packet()
        mappings[host] = (translated[IP].src, translated.sport)
    return mappings


def expect_unchanged_state(tenant, mappings):
    for host, outside in mappings.items():
        tenant.wan.send_packets(make_udp(SERVER, 53, *outside))
        tenant.lan.expect_packets(make_udp(SERVER, 53, host, 1000))
    assert create_mappings(tenant) == mappings
    counters = tenant.get_counters("firewall")
    assert counters["rule:egress"] == counters["flow_count"] == len(HOSTS)
    assert sorted(flow["source"] for flow in tenant.get_flows()
                  if flow["function"] == "firewall") == sorted(HOSTS)
    assert not tenant.get_statistics()["drops"]


@pytest.fixture(name="tenant")
def create_tenant(create_slice):
    return create_slice(vswitches=[{"name": "edge", "functions": [FIREWALL, NAT],
                                    "sharding": {"min_shards": 1, "max_shards": 4}}])


def test_split_and_merge_keep_the_state_and_are_recorded(cluster, tenant):
    name = tenant.spec["name"]
    mappings = create_mappings(tenant)
    assert "6 of 8 buckets" in run_zinnia(cluster, "split", name, "--shards", 4, "--dry-run")
    for arguments, shard_count in ((["split"], 2), (["split", "--shards", 4], 4), (["merge"], 3),
                                   (["merge", "--shards", 1], 1)):
        (move,) = run_zinnia_json(cluster, *arguments, f"{name}/edge")["moves"]
        assert len(tenant.list_shards()) == shard_count
        assert int(move["entries_copied"]) > 0
        assert sum_metric(cluster, rf'vswitch_shards{{slice="{name}".*}}') == shard_count
        expect_unchanged_state(tenant, mappings)
    assert re.search(r"From: +3 shards\nTo: +1 shard\n",
                     run_zinnia(cluster, "describe", "move", move["id"]))
    assert re.search(rf"MergeCommitted .* {name}/edge from 3 to 1 shard",
                     run_zinnia(cluster, "events"))
    assert sum_metric(cluster, r'reshardings_total{kind="split",outcome="committed"}') >= 2
    assert "its min_shards is 1" in run_zinnia(cluster, "merge", name, exit_code=4)


def test_merge_keeps_the_counters_of_the_removed_shards(cluster, tenant):
    run_zinnia(cluster, "split", tenant.spec["name"], "--shards", 4)
    mappings = create_mappings(tenant)
    run_zinnia(cluster, "merge", tenant.spec["name"], "--shards", 1)
    expect_unchanged_state(tenant, mappings)


def test_apply_adds_changes_and_removes_sharding(cluster, create_slice):
    tenant = create_slice(FIREWALL, NAT)
    mappings = create_mappings(tenant)
    vswitch = tenant.spec["vswitches"][0]
    vswitch["sharding"] = {"min_shards": 1, "max_shards": 9}
    with pytest.raises(RuntimeError, match="add addresses, or lower max_shards"):
        tenant.apply_spec()
    for shard_count in (4, 2, 0, 3):
        vswitch["sharding"] = {"min_shards": shard_count, "max_shards": shard_count}
        if not shard_count:
            del vswitch["sharding"]
        cluster.call_api("PUT", tenant.path, tenant.spec)
        tenant.wait_until_protected()
        assert len(tenant.get_vswitch()["shards"]) == shard_count
        expect_unchanged_state(tenant, mappings)


def test_attachment_moves_between_gateways_after_sharding_is_removed(cluster, tenant):
    name = tenant.spec["name"]
    mappings = create_mappings(tenant)
    run_zinnia(cluster, "split", name)
    del tenant.spec["vswitches"][0]["sharding"]
    cluster.call_api("PUT", tenant.path, tenant.spec)
    tenant.wait_until_protected()
    path = cluster.directory / f"{name}-movable"
    tenant.spec["attachments"][0] = {"name": "lan", "gateways": ["gw1", "gw2"],
                                     "stream": {"listen": f"unix:{path}-{{gateway}}"}}
    cluster.call_api("PUT", tenant.path, tenant.spec)
    tenant.wait_until_protected()
    run_zinnia(cluster, "move", f"{name}/lan", "--to", "gw2")
    tenant.wait_until_protected()
    tenant.lan.close_socket()
    tenant.attachments["lan"] = Attachment(f"{path}-gw2", ())
    assert create_mappings(tenant) == mappings


def test_cancel_ends_a_split_that_waits_for_a_gateway(cluster, tenant):
    mappings = create_mappings(tenant)
    with pause_daemons(cluster, ["gw2"]):
        operation = run_zinnia_json(cluster, "split", tenant.spec["name"], "--no-wait")
        wait_until(lambda: "waiting for attachment wan at gateway gw2" in run_zinnia(
            cluster, "describe", "operation", operation["id"]), "the blocker")
        assert "the vswitch has 1 shard" in run_zinnia(cluster, "cancel", operation["id"])
    expect_unchanged_state(tenant, mappings)
    run_zinnia(cluster, "split", tenant.spec["name"])
    expect_unchanged_state(tenant, mappings)


def test_scan_of_flows_fails_after_a_split(cluster, tenant):
    create_mappings(tenant)
    cursor = cluster.call_api("GET", f"{tenant.path}/flows?limit=10")["next_cursor"]
    run_zinnia(cluster, "split", tenant.spec["name"])
    with pytest.raises(RuntimeError, match="409.*start it again"):
        cluster.call_api("GET", f"{tenant.path}/flows?cursor={cursor}")


def test_mappings_follows_new_and_removed_shards(cluster, tenant, tmp_path):
    name = tenant.spec["name"]
    path = tmp_path / "mappings"
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
    with path.open("w") as output:
        reader = start_child([program, "mappings", name, "--follow"], stdout=output,
                             stderr=subprocess.STDOUT, env=cluster.environment)
    try:
        for port, command in enumerate(("split", "merge", "split", "merge"), 1000):
            create_mappings(tenant, port)
            run_zinnia(cluster, command, name)
            wait_until(lambda: all(f" {host}:{port} " in path.read_text() for host in HOSTS),
                       f"the mappings of port {port}")
        assert reader.poll() is None, path.read_text()
    finally:
        reader.kill()
        reader.wait()


def start_slow_split(cluster, tenant):
    """Returns the operation's ID once the copy runs, and the target shares no switch."""
    name = tenant.spec["name"]
    for port in range(2000, 2020):
        tenant.lan.send_packets(*(make_udp(host, port) for host in HOSTS))
        for _ in HOSTS:
            tenant.wan.receive_frame()
    operation_id = run_zinnia_json(cluster, "split", name, "--copy-bytes-per-s", 1,
                                   "--no-wait")["id"]
    wait_until(lambda: " copying " in run_zinnia(cluster, "describe", "operation", operation_id),
               "the copy")
    run_zinnia(cluster, "move", f"{name}/edge:0", "--to", "s1", "--backups", "s2,s3")
    run_zinnia(cluster, "move", f"{name}/edge:1", "--to", "s4", "--backups", "s5,s6")
    return operation_id


def test_loss_of_every_replica_of_the_target_aborts_the_split(cluster, tenant):
    mappings = create_mappings(tenant)
    operation_id = start_slow_split(cluster, tenant)
    for name, arguments in [(name, cluster.kill_switch(name)) for name in ("s4", "s5", "s6")]:
        cluster.launch_switch(name, arguments)
    operation = cluster.call_api("GET", f"operations/{operation_id}?wait_s=50")
    assert "0 of 4 buckets were transferred" in operation["detail"], operation
    assert create_mappings(tenant) == mappings
    run_zinnia(cluster, "split", tenant.spec["name"])
    assert create_mappings(tenant) == mappings
    assert tenant.get_counters("firewall")["rule:egress"] == 21 * len(HOSTS)
