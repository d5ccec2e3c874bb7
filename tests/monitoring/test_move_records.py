"""The pause and the packet counts of a move, its filters, and a tenant's view of them."""

import json
import time

import pytest

from harness import wait_until
from test_gateway_moves import PACKET, create_mobile_slice, run_cli  # noqa: F401
from test_live_updates import run_streams

FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}}


def wait_for_traffic(cluster, move_id):
    wait_until(lambda: "traffic" in cluster.call_api("GET", f"moves/{move_id}"), "the counts")
    return cluster.call_api("GET", f"moves/{move_id}")


def get_counts(move):
    return [int(move["traffic"][f"packets_{name}"]) for name in ("entered", "left", "dropped")]


def list_moves(cluster, *options):
    return json.loads(run_cli(cluster, "get", "moves", "-o", "json", *options).stdout)["moves"]


def test_a_vswitch_counts_exactly_the_packets_during_its_move(cluster, create_slice):
    created = create_slice(FIREWALL)
    packets = [PACKET.copy() for _ in range(2000)]
    for index, packet in enumerate(packets):
        packet.sport = 2000 + index
    created.lan.send_packets(*packets)
    created.wan.expect_packets(*packets)
    view = created.get_vswitch()
    target = min({f"s{number}" for number in range(1, 7)} - {view["primary"], *view["backups"]})
    request = {"move": {"slice": created.spec["name"], "to": target}, "copy_bytes_per_s": 5000}
    move_id = cluster.call_api("POST", "operations", request)["moves"][0]["id"]
    wait_until(lambda: int(cluster.call_api("GET", f"moves/{move_id}")["entries_copied"]), "a copy")
    with created.expect_drops("policy", 7):
        # The gateway drops the short frame.
        created.lan.send_packets(b"short", *packets[:100])
        created.wan.send_packets(*[PACKET] * 7)
        created.wan.expect_packets(*packets[:100])
    assert cluster.call_api("GET", f"moves/{move_id}")["state"] == "STATE_COPYING"
    move = wait_for_traffic(cluster, move_id)
    assert get_counts(move) == [107, 100, 7]
    assert (move["traffic"]["slice_drops"], move["traffic"]["slice_drops_incomplete"]) == (
        {"policy": "7", "malformed": "1"}, False)
    assert move["pause_s"] > 0
    assert "107/100/7" in run_cli(cluster, "get", "move", move_id).stdout
    assert "policy=7" in run_cli(cluster, "describe", "move", move_id).stdout


def test_an_attachment_counts_its_frames_and_its_whole_pause(cluster, tenant):
    target = tenant.connect_client("lan-gw2")
    start_time = time.monotonic()
    operation_id = tenant.start_move()
    assert tenant.source.receive_frame() == b""
    tenant.wan.send_packets(*[PACKET] * 5)
    time.sleep(0.3)
    tenant.source.send_packets(*[PACKET] * 3, b"")
    assert len(target.receive_frame()) == 12
    target.expect_packets(*[PACKET] * 5)
    move_id = tenant.wait_for_operation(operation_id)["moves"][0]["id"]
    duration_s = time.monotonic() - start_time
    move = wait_for_traffic(cluster, move_id)
    assert get_counts(move) == [3, 5, 0]
    assert 0.3 <= move["pause_s"] <= duration_s


def test_the_counts_of_moves_under_traffic_balance(cluster, create_slice):
    created = create_slice({"meter": {}})
    with run_streams(created.lan, created.wan, "10.0.0.1", "192.0.2.1"):
        for _ in range(10):
            created.move_vswitch()
    options = ("--slice", created.spec["name"])
    wait_until(lambda: "pending" not in run_cli(cluster, "get", "moves", *options).stdout, "counts")
    counts = [get_counts(move) for move in list_moves(cluster, *options) if "traffic" in move]
    assert len(counts) >= 10 or created.get_vswitch()["failover_count"] != "0"
    assert all(entered == left and dropped == 0 for entered, left, dropped in counts)
    (vswitch,) = (view for view in created.get_statistics()["endpoints"] if view["name"] == "edge")
    assert 0 < sum(count[0] for count in counts) <= int(vswitch["statistics"]["packets_in"])


def test_an_aborted_move_has_unknown_counts(cluster, tenant):
    tenant.connect_client("lan-gw2")
    (move,) = tenant.wait_for_operation(tenant.start_move())["moves"]
    assert move["state"] == "STATE_ABORTED"
    assert run_cli(cluster, "get", "move", move["id"]).stdout.count("unknown") == 2


def test_moves_are_filtered_by_slice_and_time(cluster, create_slice):
    first, second = create_slice({"meter": {}}), create_slice({"meter": {}})
    for created in (first, second, first):
        created.move_vswitch()
    name = first.spec["name"]
    early, late = list_moves(cluster, "--slice", name, "--since", "1h")
    middle_s = (early["finished_at_s"] + late["started_at_s"]) / 2
    for query, expected in ((f"since_s={middle_s}", late), (f"until_s={middle_s}", early),
                            (f"until_s={middle_s}&limit=1", early)):
        moves = cluster.call_api("GET", f"moves?slice={name}&{query}")["moves"]
        assert [move["id"] for move in moves] == [expected["id"]]
    assert list_moves(cluster, "--until", "2001-01-01T00:00:00Z") == []
    for options in (["--since", "yesterday"], ["--since", "1m", "--until", "2m"]):
        assert run_cli(cluster, "get", "moves", *options).returncode == 2
    with pytest.raises(RuntimeError, match="(?s)400.*since_s"):
        cluster.call_api("GET", "moves?since_s=nan")


def test_a_tenant_reads_only_its_own_moves_and_events(cluster, create_slice):
    own, other = create_slice({"meter": {}}), create_slice({"meter": {}})
    own.move_vswitch()
    other.move_vswitch()
    name = own.spec["name"]
    context = cluster.create_ssl_context(cluster.issue_certificate("tenant", name))

    def get_resource(path):
        return cluster.call_api("GET", path, ssl_context=context)

    (move,) = get_resource("moves")["moves"]
    assert get_resource(f"moves/{move['id']}")["slice"] == name
    (other_move,) = list_moves(cluster, "--slice", other.spec["name"])
    with pytest.raises(RuntimeError, match="(?s)404.*unknown move"):
        get_resource(f"moves/{other_move['id']}")
    for path in ("moves", "events"):
        with pytest.raises(RuntimeError, match=": 403"):
            get_resource(f"{path}?slice={other.spec['name']}")
    for query in ("", "?cursor=0-0"):
        assert {event["slice"] for event in get_resource("events" + query)["events"]} == {name}
    page = get_resource("events?limit=1")
    assert [event["slice"] for event in page["events"]] == [name]
    other.move_vswitch()
    own.move_vswitch()
    events = get_resource(f"events?cursor={page['next_cursor']}&wait_s=10")["events"]
    assert {event["slice"] for event in events} == {name}


def test_a_tenant_reads_nothing_of_a_deleted_slice_with_its_name(cluster, create_slice):
    """SEC-948"""
    reused = create_slice({"meter": {}})
    reused.move_vswitch()
    name = reused.spec["name"]
    (former_move,) = list_moves(cluster, "--slice", name)
    reused.delete_slice()
    cluster.call_api("POST", f"slices/{name}/release", {})
    reused.attachments.clear()
    reused.apply_spec()
    reused.move_vswitch()
    context = cluster.create_ssl_context(cluster.issue_certificate("tenant", name))
    (move,) = cluster.call_api("GET", "moves", ssl_context=context)["moves"]
    assert move["id"] != former_move["id"]
    with pytest.raises(RuntimeError, match="(?s)404.*unknown move"):
        cluster.call_api("GET", f"moves/{former_move['id']}", ssl_context=context)
    events = cluster.call_api("GET", "events", ssl_context=context)["events"]
    assert events[0]["type"] == "SliceCreated"
    assert {event["move_id"] for event in events} == {"0", move["id"]}
    assert len(list_moves(cluster, "--slice", name)) == 2
