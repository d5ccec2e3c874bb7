"""The commands and metrics show a sharded vswitch as a whole, and each of its shards."""

import base64
import collections
import re

import pytest
from scapy.layers.inet import IP, UDP

from harness import serialize_frame, wait_until
from monitoring_support import FIREWALL, pause_daemons, run_zinnia, run_zinnia_json, sum_metric

SHARD_NAMES = ["edge:0", "edge:1", "edge:2"]
HOSTS = [f"10.0.0.{index}" for index in range(1, 61)]
NAT = {"nat": {"pool": ["203.0.113.0/29"]}}
# Makes the bucket depend on the port at which a packet arrives.
POLICER = {"policer": {"per_subscriber": True, "from_inside": {"packets_per_s": 100000}}}


def make_request(host):
    return IP(src=host, dst="192.0.2.1") / UDP(sport=1000, dport=7000)


def make_reply(host):
    return IP(src="192.0.2.1", dst=host) / UDP(sport=7000, dport=1000)


def make_vswitch(name, *functions):
    return {"name": name, "functions": list(functions),
            "sharding": {"min_shards": 3, "max_shards": 3}}


def send_requests(tenant, hosts):
    tenant.lan.send_packets(*map(make_request, hosts))
    return sorted(tenant.wan.receive_packet()[IP].src for _ in hosts)


def expect_replies(tenant):
    tenant.wan.send_packets(*map(make_reply, HOSTS))
    assert sorted(tenant.lan.receive_packet()[IP].dst for _ in HOSTS) == sorted(HOSTS)


def get_shards_by_host(tenant):
    return {flow["source"]: flow["vswitch"] for flow in tenant.get_flows()
            if flow["function"] == "firewall"}


@pytest.fixture(name="tenant")
def create_tenant(create_slice):
    tenant = create_slice(backups=1, vswitches=[make_vswitch("edge", FIREWALL, POLICER)])
    assert send_requests(tenant, HOSTS) == sorted(HOSTS)
    return tenant


def test_flows_counters_and_metrics_cover_every_shard(cluster, tenant):
    name = tenant.spec["name"]
    counts = collections.Counter(get_shards_by_host(tenant).values())
    assert sorted(counts) == SHARD_NAMES and counts.total() == len(HOSTS)
    assert tenant.get_counters("firewall")["rule:egress"] == len(HOSTS)
    description = run_zinnia(cluster, "describe", "slice", name)
    top = run_zinnia(cluster, "top")
    for selector, count in {"edge": len(HOSTS), **counts}.items():
        flows = run_zinnia(cluster, "flows", f"{name}/{selector}", "--limit", 1000)
        assert flows.count(" firewall ") == count
        assert re.search(rf" {selector} +firewall +{count} .*rule:egress={count}\b", description)
        assert f"{name}/{selector} " in top
    pattern = rf'function_flows{{slice="{name}",vswitch="edge",shard="1",function="firewall"}}'
    wait_until(lambda: sum_metric(cluster, pattern) == counts["edge:1"], "the shard's flows")


def test_trace_follows_the_shard_that_has_the_flow(cluster, tenant):
    for shard, host in {shard: host for host, shard in get_shards_by_host(tenant).items()}.items():
        for attachment, packet in (("lan", make_request(host)), ("wan", make_reply(host))):
            trace = run_zinnia_json(cluster, "trace", tenant.spec["name"], "--from", attachment,
                                    "--hex", serialize_frame(packet).hex())
            assert [hop["vswitch"] for hop in trace["hops"]] == [shard]
            assert len(trace["deliveries"]) == 1


def test_stopped_shard_is_named_and_does_not_stop_the_others(cluster, tenant):
    name = tenant.spec["name"]
    shards_by_host = get_shards_by_host(tenant)
    stopped_hosts = sorted(host for host in HOSTS if shards_by_host[host] == "edge:1")
    other_hosts = sorted(set(HOSTS) - set(stopped_hosts))
    for index, shard in enumerate(SHARD_NAMES):
        run_zinnia(cluster, "move", f"{name}/{shard}", "--to", f"s{2 * index + 1}",
                   "--backups", f"s{2 * index + 2}")
    tenant.wait_until_protected()
    with pause_daemons(cluster, ["s3", "s4"]):
        tenant.lan.send_packets(*map(make_request, stopped_hosts))
        assert send_requests(tenant, other_hosts) == other_hosts
        with pytest.raises(RuntimeError, match=f"503.*shard {name}/edge:1 did not answer"):
            tenant.get_flows()
        assert " firewall " in run_zinnia(cluster, "flows", f"{name}/edge:2")
        description = run_zinnia(cluster, "describe", "slice", name)
        assert re.findall(r" (edge\S*) +\S+ +unknown", description) == ["edge", "edge:1"]
        assert send_requests(tenant, other_hosts) == other_hosts
    assert sorted(tenant.wan.receive_packet()[IP].src for _ in stopped_hosts) == stopped_hosts
    expect_replies(tenant)
    wait_until(lambda: all(view["connected"] for view in cluster.get_switches()), "all switches")


def test_export_is_unchanged_and_a_new_neighbor_keeps_the_flows(cluster, tenant, tmp_path):
    path = tmp_path / "slice.yaml"
    path.write_text(run_zinnia(cluster, "export", tenant.spec["name"]))
    assert "unchanged" in run_zinnia(cluster, "apply", "-f", path)
    tenant.spec["vswitches"].append(make_vswitch("count", {"meter": {}}))
    tenant.spec["links"][0:1] = [{"from": "lan", "to": "count.inside"},
                                 {"from": "count.outside", "to": "edge.inside"}]
    tenant.apply_spec()
    expect_replies(tenant)
    assert send_requests(tenant, HOSTS) == sorted(HOSTS)
    assert tenant.get_counters("firewall")["flows_created"] == len(HOSTS)
    assert tenant.get_counters("meter")["flow_count"] == len(HOSTS)


def test_mappings_prints_the_log_of_each_shard(cluster, create_slice):
    tenant = create_slice(vswitches=[make_vswitch("edge", NAT)])
    send_requests(tenant, HOSTS)
    name = tenant.spec["name"]
    lines = run_zinnia(cluster, "mappings", name).splitlines()
    assert sorted(line.split()[5] for line in lines) == sorted(f"{host}:1000" for host in HOSTS)
    for shard in SHARD_NAMES:
        own_lines = run_zinnia(cluster, "mappings", f"{name}/{shard}").splitlines()
        assert [line.split()[4] for line in own_lines] == [
            line.split()[5] for line in lines if line.startswith(f"{shard} ")] != []
    assert "has its own log" in run_zinnia(cluster, "mappings", name, "--log-id", 1, exit_code=4)


def test_trace_follows_a_hairpinned_packet_to_another_shard(cluster, create_slice):
    tenant = create_slice(vswitches=[make_vswitch("edge", NAT)])
    send_requests(tenant, HOSTS)
    flows = {flow["vswitch"]: flow for flow in tenant.get_flows()}
    source, target = flows["edge:1"], flows["edge:2"]
    packet = (IP(src=source["source"], dst=target["outside_address"])
              / UDP(sport=1000, dport=target["outside_port"]))
    trace = run_zinnia_json(cluster, "trace", tenant.spec["name"], "--from", "lan",
                            "--hex", serialize_frame(packet).hex())
    assert [hop["vswitch"] for hop in trace["hops"]] == ["edge:1", "edge:2"]
    (delivery,) = trace["deliveries"]
    tenant.lan.send_packets(packet)
    tenant.lan.expect_packets(base64.b64decode(delivery["frame"]))


def test_the_flow_counts_of_functions_are_exact_or_absent_around_a_split(cluster, create_slice):
    """OPS-540."""
    sharding = {"min_shards": 1, "max_shards": 2, "automatic": False}
    tenant = create_slice(vswitches=[{**make_vswitch("edge", FIREWALL), "sharding": sharding}])
    name = tenant.spec["name"]
    send_requests(tenant, HOSTS)
    pattern = rf'function_flows{{slice="{name}",[^}}]*}}'
    wait_until(lambda: sum_metric(cluster, pattern) == len(HOSTS), "all flows")

    def read_counts():
        description = run_zinnia(cluster, "describe", "slice", name)
        return re.findall(r" edge:0 +firewall +(\S+)", description), sum_metric(cluster, pattern)

    operation = cluster.call_api("POST", "operations", {
        "split": {"slice": name, "vswitch": "edge", "shards": 2}, "copy_bytes_per_s": 100})
    assert read_counts() == (["unknown"], 0)
    cluster.call_api("GET", f"operations/{operation['id']}?wait_s=50")
    assert wait_until(lambda: sum_metric(cluster, pattern), "the metric") == len(HOSTS)
    assert 0 < int(read_counts()[0][0]) < len(HOSTS)
