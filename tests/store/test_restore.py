"""Restores, rebuilds and losses of the store, with switches that run slices."""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile

import pytest
from scapy.layers.inet import IP, UDP

from controller_group import NAMES, build_faketime_preload, encode_bytes
from harness import wait_until
from ring_attachment import RingAttachment
from switch_group import SPARE_NAMES, SWITCH_NAMES, SwitchGroup, build_spec

PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=5000, dport=6000)


@pytest.fixture(name="group")
def create_group():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with SwitchGroup(pathlib.Path(directory)) as group:
            yield group


@pytest.fixture(name="fabric")
def start_fabric(group):
    group.start_controllers(*NAMES)
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_voters()
    group.wait_for_switches()
    group.apply_slice(build_spec("acme", "port1"))
    return group


def list_ids(view):
    return {view["id"], *(endpoint["id"] for endpoint in view["vswitches"] + view["attachments"])}


def test_restore_keeps_a_reassigned_socket_and_a_rotated_key(fabric):
    backup = fabric.write_backup()
    fabric.stop_switches("gw1")
    fabric.start_switches("gw1")
    specs = [build_spec("acme", "port2"), build_spec("beta", "port1")]
    for spec in specs:
        fabric.apply_slice(spec)
        fabric.run_command("release", spec["name"])
    fabric.run_command("rotate-key", "acme")
    clients = [(fabric.connect_client(wan), fabric.connect_client(lan))
               for wan, lan in (("acme-wan", "port2"), ("beta-wan", "port1"))]
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()
    fabric.wait_for_health("acme", "HEALTH_DEGRADED")
    for spec in reversed(specs):
        fabric.apply_slice(spec)
    assert fabric.get_resource("slices/acme/keys")["accepted_key_ids"] == [2]
    for index, (wan, lan) in enumerate(clients):
        lan.send_packets(PACKET / bytes([index]))
        wan.expect_packets(PACKET / bytes([index]))


def test_restore_keeps_the_rings_of_a_stored_and_of_an_adopted_slice(fabric):
    specs = [build_spec(name, f"{name}-lan") for name in ("stored", "adopted")]
    for attachment in (attachment for spec in specs for attachment in spec["attachments"]):
        attachment["stream"]["memif"] = True
    fabric.apply_slice(specs[0])
    backup = fabric.write_backup()
    fabric.apply_slice(specs[1])
    clients = [[RingAttachment(fabric.directory / f"{spec['name']}-{side}")
                for side in ("lan", "wan")] for spec in specs]
    # Each stays unread in the ring of `wan` until the end.
    packets = [PACKET / step for step in (b"before", b"restored", b"applied")]

    def send_packet(packet):
        for lan, _ in clients:
            lan.send_packets(packet)

    send_packet(packets[0])
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()
    send_packet(packets[1])
    for spec in specs:
        fabric.apply_slice(spec)
    send_packet(packets[2])
    for lan, wan in clients:
        wan.expect_packets(*packets)
        wan.send_packets(PACKET)
        lan.expect_packets(PACKET)
        lan.close_socket()
        wan.close_socket()


def test_apply_adopts_shards_that_the_backup_lacks(fabric):
    backup = fabric.write_backup()
    spec = build_spec("beta", "port2", [
        {"firewall": {"rules": [{"action": "allow", "from": "inside"}],
                      "timeouts": {"udp_s": 900}}}])
    spec["vswitches"][0]["sharding"] = {"min_shards": 4, "max_shards": 4}
    fabric.apply_slice(spec)
    wan, lan = map(fabric.connect_client, ("beta-wan", "port2"))
    hosts = [f"10.0.0.{index}" for index in range(1, 40)]
    for host in hosts:
        lan.send_packets(IP(src=host, dst="192.0.2.1") / UDP(sport=5000, dport=6000))
        wan.receive_frame()
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()
    fabric.apply_slice(spec)
    fabric.run_command("move", "beta/edge", "--to", "s1")
    for host in hosts:
        reply = IP(src="192.0.2.1", dst=host) / UDP(sport=6000, dport=5000)
        wan.send_packets(reply)
        lan.expect_packets(reply)


def test_restore_adopts_later_splits_and_merges_and_ends_a_running_one(fabric):
    spec = build_spec("beta", "port2", [
        {"firewall": {"rules": [{"action": "allow", "from": "inside"}],
                      "timeouts": {"udp_s": 900}}}])
    spec["vswitches"][0]["sharding"] = {"min_shards": 1, "max_shards": 4}
    fabric.apply_slice(spec)
    wan, lan = map(fabric.connect_client, ("beta-wan", "port2"))
    hosts = [f"10.0.0.{index}" for index in range(1, 100)]
    for host in hosts:
        lan.send_packets(IP(src=host, dst="192.0.2.1") / UDP(sport=5000, dport=6000))
        wan.receive_frame()
    fabric.run_command("split", "beta")
    backup = fabric.write_backup()
    fabric.run_command("merge", "beta")
    fabric.run_command("split", "beta", "--shards", "3")
    fabric.run_command("split", "beta", "--copy-bytes-per-s", "1", "--no-wait")
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()
    fabric.wait_for_health("beta")

    def expect_replies():
        for host in hosts:
            reply = IP(src="192.0.2.1", dst=host) / UDP(sport=6000, dport=5000)
            wan.send_packets(reply)
            lan.expect_packets(reply)

    expect_replies()
    fabric.run_command("merge", "beta", "--shards", "1")
    expect_replies()


def test_restore_keeps_a_moved_attachment_and_ends_its_stored_move(fabric):
    spec = build_spec("acme", "port-{gateway}")
    spec["attachments"][0]["gateways"] = [spec["attachments"][0].pop("gateway"), "gw2"]
    fabric.apply_slice(spec)
    # A client with one connection cannot follow, so the move stays armed for 5 s and then aborts.
    client = fabric.connect_client("port-gw1")
    client.receive_any_frame()
    fabric.run_command("move", "acme/lan", "--to", "gw2", "--no-wait")
    backup = fabric.write_backup()

    def read_settled_gateway():
        wait_until(lambda: all(view["state"] != "STATE_RUNNING" for view in
                               fabric.get_resource("operations")["operations"]), "the move's end")
        fabric.wait_for_health("acme")
        return fabric.get_resource("slices/acme")["attachments"][0]["gateway"]

    assert read_settled_gateway() == "gw1"
    fabric.restart_with_empty_disks("--store-restore", backup)
    assert read_settled_gateway() == "gw1"
    client.close_socket()
    fabric.wait_for_switches()
    fabric.run_command("move", "acme/lan", "--to", "gw2")
    fabric.restart_with_empty_disks("--store-restore", backup)
    assert read_settled_gateway() == "gw2"


def test_standby_that_restarted_before_a_restore_opens_no_port_until_an_apply(fabric):
    fabric.start_switches("gw3")
    fabric.wait_for_switches(fabric.switches)
    spec = build_spec("acme", "port-{gateway}")
    spec["attachments"][0]["gateways"] = [spec["attachments"][0].pop("gateway"), "gw3"]
    fabric.apply_slice(spec)
    standby_socket = fabric.directory / "port-gw3"
    wait_until(standby_socket.exists, "the standby's socket")
    backup = fabric.write_backup()
    fabric.stop_controllers(*NAMES)
    fabric.stop_switches("gw3")
    standby_socket.unlink(missing_ok=True)
    fabric.start_switches("gw3")
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches(fabric.switches)
    wait_until(lambda: standby_socket.exists() or fabric.get_resource("slices/acme")[
        "attachments"][0]["health"] == "HEALTH_DEGRADED", "the attachment's confirmation")
    assert not standby_socket.exists()
    with pytest.raises(subprocess.CalledProcessError):
        fabric.run_command("move", "acme/lan", "--to", "gw3")
    assert not standby_socket.exists()
    fabric.apply_slice(spec)
    wait_until(standby_socket.exists, "the standby's socket")


def test_gateway_of_a_slice_that_the_backup_lacks_is_not_safe_to_stop(fabric):
    fabric.run_command("delete", "slice", "acme")
    backup = fabric.write_backup()
    fabric.apply_slice(build_spec("beta", "port2"))
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        fabric.run_command("drain", "gw1")
    assert "not safe to stop" in failure.value.stdout


def test_late_gateway_of_a_lost_store_serves_only_its_former_tenant(fabric):
    wan, lan = map(fabric.connect_client, ("acme-wan", "port1"))
    spec = build_spec("beta", "beta-{gateway}")
    spec["attachments"][0] = {"name": "lan", "site": "core",
                              "stream": spec["attachments"][0]["stream"]}
    spec["attachments"][1]["gateway"] = "gw3"
    for name in SWITCH_NAMES:
        fabric.switches[name].send_signal(signal.SIGSTOP)
    try:
        fabric.restart_with_empty_disks()
        fabric.start_switches(*SPARE_NAMES)
        fabric.wait_for_switches(SPARE_NAMES)
        fabric.apply_slice(spec)
    finally:
        for name in SWITCH_NAMES:
            fabric.switches[name].send_signal(signal.SIGCONT)
    wait_until(lambda: "gw1" in str([fabric.get_resource("status")["problems"],
                                     fabric.get_resource("slices/beta")["attachments"]]),
               "a report of gw1")
    assert not (fabric.directory / "beta-gw1").exists()
    clients = {"acme": (lan, wan),
               "beta": tuple(map(fabric.connect_client, ("beta-gw3", "beta-wan")))}
    # A leaked copy that follows a tenant's first 100 packets would precede its last one.
    for numbers in (range(100), [100]):
        packets = {tenant: [PACKET / f"{tenant} {number}" for number in numbers]
                   for tenant in clients}
        for tenant, (sender, _) in clients.items():
            sender.send_packets(*packets[tenant])
        for tenant, (_, receiver) in clients.items():
            receiver.expect_packets(*packets[tenant])


def test_adopted_abandoned_replicas_yield_to_the_set_that_replaced_them(fabric):
    def signal_switches(names, signal_number):
        for name in names:
            fabric.switches[name].send_signal(signal_number)

    def read_vswitch():
        return fabric.get_resource("slices/beta")["vswitches"][0]

    abandoned_names, later_names = ["s1", "s2", "s3"], ["s5", "s6", "s7"]
    fabric.run_command("delete", "slice", "acme")
    fabric.stop_switches("s4")
    fabric.wait_for_switches(fabric.switches)
    fabric.run_command("delete", "switch", "s4")
    spec = build_spec("beta", "port2", [
        {"firewall": {"rules": [{"action": "allow", "from": "inside"}],
                      "timeouts": {"udp_s": 900}}}])
    fabric.apply_slice(spec)
    backup = fabric.write_backup()
    fabric.start_switches(*later_names)
    fabric.wait_for_switches(fabric.switches)
    try:
        # A connection would queue the recovery's fence for the paused switches.
        fabric.stop_controllers(*NAMES)
        signal_switches(abandoned_names, signal.SIGSTOP)
        fabric.start_controllers(*NAMES)
        fabric.wait_for_voters()
        fabric.wait_for_switches(later_names + ["gw1", "gw2"])
        fabric.run_command("recover", "beta", "--accept-state-loss")
        fabric.wait_for_health("beta")
        wan, lan = map(fabric.connect_client, ("beta-wan", "port2"))
        lan.send_packets(PACKET)
        wan.expect_packets(PACKET)
        signal_switches(later_names, signal.SIGSTOP)
        # Only the later set, whose switches the backup lacks, now knows of the recovery.
        fabric.stop_controllers(*NAMES)
        fabric.stop_switches("gw1", "gw2")
        fabric.start_switches("gw1", "gw2")
        fabric.restart_with_empty_disks("--store-restore", backup)
        signal_switches(abandoned_names, signal.SIGCONT)
        wait_until(lambda: "restored" not in read_vswitch().get("detail", ""), "the adoption")
        assert read_vswitch()["primary"] in abandoned_names
        fabric.run_command("apply", "-f", "-", input_text=json.dumps(spec))
    finally:
        signal_switches(fabric.switches, signal.SIGCONT)
    wait_until(lambda: read_vswitch()["primary"] in later_names, "the adoption of the later set")
    fabric.wait_for_health("beta")
    wan, lan = map(fabric.connect_client, ("beta-wan", "port2"))
    reply = IP(src="192.0.2.1", dst="10.0.0.1") / UDP(sport=6000, dport=5000)
    wan.send_packets(reply)
    lan.expect_packets(reply)


def test_new_store_repeats_no_id_of_a_lost_one(fabric):
    ids = list_ids(fabric.get_resource("slices/acme"))
    fabric.stop_switches(*SWITCH_NAMES)
    fabric.restart_with_empty_disks()
    fabric.start_switches(*SWITCH_NAMES)
    fabric.wait_for_switches()
    fabric.apply_slice(build_spec("acme", "port1"))
    new_ids = list_ids(fabric.get_resource("slices/acme"))
    assert not ids & new_ids
    # The stores of earlier releases count from 1.
    assert min(map(int, new_ids)) > 2 ** 30


def test_store_counts_its_lossless_rebuilds_since_a_restore(fabric):
    def read_count():
        return int(fabric.read_values("/zinnia/rebuilds")[0].split()[1])

    for expected_count in (1, 2):
        fabric.stop_controllers(*NAMES)
        fabric.start_controllers(*NAMES)
        fabric.wait_for_voters()
        assert read_count() >= expected_count
    fabric.restart_with_empty_disks("--store-restore", fabric.write_backup())
    assert read_count() == 0


def restore_with_clock_offset(fabric, backup, offset):
    library = build_faketime_preload(fabric.directory)
    environment = {**os.environ, "LD_PRELOAD": library, "FAKETIME": offset,
                   "FAKETIME_DONT_FAKE_MONOTONIC": "1", "ASAN_OPTIONS": "verify_asan_link_order=0"}
    for name in NAMES:
        shutil.rmtree(fabric.directory / name / "store")
        fabric.start_controller(name, ["--insecure", "--store-restore", backup], environment)


def read_generation(fabric):
    fabric.wait_for_voters()
    fabric.wait_for_health("acme")
    return int(fabric.read_values("zinnia-store/generation")[0])


def test_deposed_store_keeps_its_generation(fabric):
    backup = fabric.write_backup()
    fabric.restart_with_empty_disks("--store-restore", backup)
    read_generation(fabric)
    fabric.stop_controllers(*NAMES)
    for name in NAMES:
        shutil.move(fabric.directory / name / "store", fabric.directory / f"deposed-{name}")
        (fabric.directory / name / "store").mkdir()
    restore_with_clock_offset(fabric, backup, "+1d")
    successor_generation = read_generation(fabric)
    fabric.stop_controllers(*NAMES)
    for name in NAMES:
        shutil.rmtree(fabric.directory / name / "store")
        shutil.move(fabric.directory / f"deposed-{name}", fabric.directory / name / "store")
    fabric.start_controllers(*NAMES)
    wait_until(lambda: any("which a switch reports" in fabric.read_log(name) for name in NAMES),
               "a controller sees the successor's generation")
    fabric.wait_for_voters()
    assert int(fabric.read_values("zinnia-store/generation")[0]) < successor_generation


def test_restore_by_a_replica_with_an_earlier_clock_raises_its_generation(fabric):
    backup = fabric.write_backup()
    fabric.restart_with_empty_disks("--store-restore", backup)
    first_generation = read_generation(fabric)
    fabric.stop_controllers(*NAMES)
    restore_with_clock_offset(fabric, backup, "-1d")
    second_generation = read_generation(fabric)
    assert second_generation > first_generation
    fabric.stop_controllers(*NAMES)
    fabric.start_controllers(*NAMES)
    assert read_generation(fabric) > second_generation


def test_store_opens_again_with_its_raised_generation(fabric):
    backup = fabric.write_backup()
    fabric.restart_with_empty_disks("--store-restore", backup)
    read_generation(fabric)
    fabric.stop_controllers(*NAMES)
    restore_with_clock_offset(fabric, backup, "-1d")
    generation = read_generation(fabric)
    # Two voters close the store in this way while one of them loads a changed ca.crl.
    fabric.call_etcd("c1", "kv/deleterange", key=encode_bytes("zinnia-store/generation"))
    assert int(wait_until(lambda: fabric.read_values("zinnia-store/generation")[0],
                          "an open store")) == generation


@pytest.mark.parametrize("case", ["prompt_switches", "late_switches", "restored_store"])
def test_rebuild_from_three_old_disks_deletes_no_later_slice(fabric, case):
    def read_vswitch_versions():
        reply = fabric.call_etcd("c1", "kv/range", key=encode_bytes("/zinnia/state/vswitches/"),
                                 range_end=encode_bytes("/zinnia/state/vswitches0"))
        return [int(entry["version"]) for entry in reply["kvs"]]

    if case == "restored_store":
        fabric.restart_with_empty_disks("--store-restore", fabric.write_backup())
        read_generation(fabric)
        fabric.run_command("release", "_unknown")
    fabric.stop_controllers(*NAMES)
    for name in NAMES:
        subprocess.run(["cp", "-a", "--sparse=always", fabric.directory / name / "store",
                        fabric.directory / f"old-{name}"], check=True)
    fabric.start_controllers(*NAMES)
    if case == "restored_store":
        # The switches then report a higher generation, which derives from a clock.
        read_generation(fabric)
        fabric.stop_controllers(*NAMES)
        fabric.start_controllers(*NAMES)
    used_generation = read_generation(fabric)
    spec = build_spec("beta", "port2")
    fabric.apply_slice(spec)
    ids = list_ids(fabric.get_resource("slices/beta"))
    wan, lan = map(fabric.connect_client, ("beta-wan", "port2"))
    fabric.stop_controllers(*NAMES)
    for name in NAMES:
        shutil.rmtree(fabric.directory / name / "store")
        shutil.move(fabric.directory / f"old-{name}", fabric.directory / name / "store")
    late_switches = fabric.switches.values() if case == "late_switches" else []
    for process in late_switches:
        process.send_signal(signal.SIGSTOP)
    try:
        fabric.start_controllers(*NAMES)
        fabric.wait_for_voters()
        wait_until(lambda: min(read_vswitch_versions()) > 1, "the vswitch's confirmation")
    finally:
        for process in late_switches:
            process.send_signal(signal.SIGCONT)
    assert read_generation(fabric) > used_generation
    fabric.wait_for_switches()
    fabric.apply_slice(spec)
    assert list_ids(fabric.get_resource("slices/beta")) == ids
    lan.send_packets(PACKET)
    wan.expect_packets(PACKET)


def copy_running_controller(fabric, name, output_directory):
    def read_thread_files(process_id, file_name):
        return [path.read_text()
                for path in pathlib.Path(f"/proc/{process_id}/task").glob(f"*/{file_name}")]

    etcd_id = int("".join(read_thread_files(fabric.processes[name].pid, "children")))
    os.kill(etcd_id, signal.SIGSTOP)
    try:
        wait_until(lambda: all("(stopped)" in text
                               for text in read_thread_files(etcd_id, "status")), "a paused etcd")
        subprocess.run(["cp", "-a", "--sparse=always", "--parents",
                        *(fabric.find_file(name, pattern).relative_to(fabric.directory)
                          for pattern in ("cluster.json", "member/wal", "member/snap")),
                        output_directory], check=True, cwd=fabric.directory)
    finally:
        os.kill(etcd_id, signal.SIGCONT)


def lose_deletion(fabric):
    """Deletes acme, stops the controllers, and rolls their disks back to before the deletion."""
    snapshots = fabric.directory / "snapshots"
    snapshots.mkdir()
    for name in NAMES:
        copy_running_controller(fabric, name, snapshots)
    fabric.run_command("delete", "slice", "acme")
    deleted_socket = fabric.directory / "port1"
    wait_until(lambda: not deleted_socket.exists(), "a closed socket")
    fabric.stop_controllers(*NAMES)
    for name in NAMES:
        shutil.rmtree(fabric.directory / name)
        shutil.move(snapshots / name, fabric.directory)


def test_rebuild_from_snapshots_of_running_controllers_counts_as_a_restore(fabric):
    lose_deletion(fabric)
    fabric.start_controllers(*NAMES)
    fabric.wait_for_voters()
    wait_until(lambda: fabric.read_values("/zinnia/rebuilds")[0].split()[1] == "0",
               "a history without a lossless rebuild")


def test_rebuild_from_three_old_disks_reopens_no_deleted_socket_after_every_switch_has_restarted(
        fabric):
    fabric.recording_gateways = {"gw1"}
    fabric.stop_switches("gw1")
    fabric.start_switches("gw1")
    fabric.wait_for_switches()
    wait_until((fabric.directory / "port1").exists, "the restarted gateway's socket")
    lose_deletion(fabric)
    fabric.stop_switches(*SWITCH_NAMES)
    fabric.start_switches(*SWITCH_NAMES)
    fabric.start_controllers(*NAMES)
    fabric.wait_for_voters()
    deleted_socket = fabric.directory / "port1"
    wait_until(lambda: deleted_socket.exists()
               or "apply the slice again" in str(fabric.get_resource("slices/acme")),
               "the attachment's confirmation")
    # The detail appears before the vswitch restarts, after which the socket would open.
    wait_until(lambda: fabric.get_resource("slices/acme")["vswitches"][0]["health"]
               == "HEALTH_PROTECTED", "the vswitch's restart")
    assert not deleted_socket.exists(), "the deleted slice's socket is open"
    fabric.apply_slice(build_spec("acme", "port1"))
    wait_until(deleted_socket.exists, "the socket after an operator's apply")


def test_a_takeover_while_all_controllers_are_stopped_raises_its_event(fabric):
    fabric.start_switches("gw3")
    fabric.wait_for_switches([*SWITCH_NAMES, "gw3"])
    spec = build_spec("mobile", "lan-{gateway}")
    del spec["attachments"][0]["gateway"]
    spec["attachments"][0]["gateways"] = ["gw1", "gw3"]
    fabric.apply_slice(spec)

    def get_lan():
        return fabric.get_resource("slices/mobile")["attachments"][0]

    (standby,) = wait_until(lambda: get_lan()["standbys"], "a standby")
    active = get_lan()["gateway"]
    client = fabric.connect_client(f"lan-{standby}")
    fabric.stop_controllers(*NAMES)
    fabric.switches[active].kill()
    # The start record.
    client.receive_any_frame()
    fabric.start_controllers(*NAMES)
    fabric.wait_for_voters()
    wait_until(lambda: get_lan()["gateway"] == standby, "the record of the new gateway")
    assert get_lan()["takeover_count"] == "1"
    # A controller that loads the store after the write has no event for it.
    assert {event["message"] for name in NAMES for event in json.loads(wait_until(
        lambda: fabric.send_request(name, "api", "/v1/events"), "events"))["events"]
        if event["type"] == "GatewayTakeover"} == {
            f"mobile/lan: gateway {standby} has taken over from {active}"}
