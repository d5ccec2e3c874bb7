"""Flow scans, sums and a move's figures are exact, or say that they are not."""

import collections
import time

import pytest
from scapy.layers.inet import IP, UDP

from harness import wait_until
from resharded_slice import run_resharding

FLOW_COUNT = 600
PACKETS = [IP(src=f"10.0.{index // 256}.{index % 256}", dst="192.0.2.1") / UDP(sport=7, dport=7)
           for index in range(FLOW_COUNT)]
ELASTIC = {"min_shards": 1, "max_shards": 4, "automatic": False}


def send_flows(tenant):
    tenant.lan.send_packets(*PACKETS)
    for _ in PACKETS:
        tenant.wan.receive_frame()


def start_operation(tenant, kind, copy_bytes_per_s=8000, **request):
    """Returns the path of an operation on vswitch `edge` whose copy takes a few seconds."""
    operation = tenant.cluster.call_api("POST", "operations", {
        kind: {"slice": tenant.spec["name"], "vswitch": "edge", **request},
        "copy_bytes_per_s": copy_bytes_per_s})
    return f"operations/{operation['id']}"


@pytest.mark.parametrize(("kind", "shard_count"), [("merge", 1), ("split", 3)])
def test_a_scan_continues_across_a_resharding_of_another_vswitch(create_slice, kind, shard_count):
    """OPS-520."""
    tenant = create_slice(
        vswitches=[{"name": "first", "functions": [{"meter": {}}], "sharding": ELASTIC},
                   {"name": "second", "functions": [{"meter": {}}],
                    "sharding": {"min_shards": 4, "max_shards": 4}}],
        links=[{"from": "lan", "to": "first.inside"},
               {"from": "first.outside", "to": "second.inside"},
               {"from": "second.outside", "to": "wan"}])
    run_resharding(tenant, "split", "first", 2)
    send_flows(tenant)
    path = f"{tenant.path}/flows?vswitch=second"
    first_page = tenant.cluster.call_api("GET", f"{path}&limit={FLOW_COUNT * 3 // 8}")
    run_resharding(tenant, kind, "first", shard_count)
    last_page = tenant.cluster.call_api(
        "GET", f"{path}&limit=1000&cursor={first_page['next_cursor']}")
    assert last_page["next_cursor"] == "0"
    counts = collections.Counter(flow["source"] for page in (first_page, last_page)
                                 for flow in page["flows"])
    assert (len(counts), max(counts.values())) == (FLOW_COUNT, 1)


def test_a_scan_fails_after_the_removal_of_sharding(create_slice):
    """OPS-520."""
    tenant = create_slice(
        vswitches=[{"name": "edge", "functions": [{"meter": {}}], "sharding": ELASTIC}])
    run_resharding(tenant, "split", "edge", 2)
    send_flows(tenant)
    cursor = tenant.cluster.call_api("GET", f"{tenant.path}/flows?limit=10")["next_cursor"]
    del tenant.spec["vswitches"][0]["sharding"]
    tenant.cluster.call_api("PUT", tenant.path, tenant.spec)
    wait_until(lambda: not tenant.get_vswitch()["shards"], "the end of the merge")
    with pytest.raises(RuntimeError, match="409.*start it again"):
        tenant.cluster.call_api("GET", f"{tenant.path}/flows?cursor={cursor}")


def test_the_flow_count_is_exact_or_incomplete_around_a_split_and_a_merge(create_slice):
    """OPS-540."""
    tenant = create_slice(
        vswitches=[{"name": "edge", "functions": [{"meter": {}}], "sharding": ELASTIC}])
    send_flows(tenant)
    wait_until(lambda: int(tenant.get_vswitch()["flow_count"]) == FLOW_COUNT, "all flows")

    def has_final_count(path):
        state = tenant.cluster.call_api("GET", path)["state"]
        view = tenant.get_vswitch()
        if view.get("is_load_incomplete"):
            return False
        assert int(view["flow_count"]) == FLOW_COUNT
        return state == "STATE_SUCCEEDED"

    for kind, shard_count in (("split", 2), ("merge", 1)):
        path = start_operation(tenant, kind, shards=shard_count)
        wait_until(lambda: has_final_count(path), f"a complete count after the {kind}")


def test_a_restarted_move_has_true_counts_and_times(cluster, create_slice):
    """OPS-523."""
    tenant = create_slice({"meter": {}})
    send_flows(tenant)
    view = tenant.get_vswitch()
    target = next(switch["name"] for switch in cluster.get_switches() if not switch["gateway"]
                  and switch["name"] not in [view["primary"], *view["backups"]])
    path = start_operation(tenant, "move", copy_bytes_per_s=1500, to=target)

    def get_move():
        return cluster.call_api("GET", path)["moves"][0]

    move = wait_until(lambda: int((move := get_move())["entries_copied"]) > 0 and move, "a copy")
    send_flows(tenant)
    time.sleep(4)
    assert get_move()["state"] == "STATE_COPYING"
    backup = next(name for name in move["backups"] if name in view["backups"])
    cluster.start_switch(backup, cluster.kill_switch(backup))
    unfinished_at_s = 0

    def is_committed():
        nonlocal unfinished_at_s
        request_time_s = time.time()
        if get_move()["state"] == "STATE_COMMITTED":
            return True
        unfinished_at_s = request_time_s
        return False

    wait_until(is_committed, "the commit")
    assert get_move()["finished_at_s"] > unfinished_at_s - 3
    # The counts arrive within the timeout for a switch's silence.
    time.sleep(4)
    traffic = get_move().get("traffic")
    assert traffic is None or int(traffic["packets_entered"]) == FLOW_COUNT
