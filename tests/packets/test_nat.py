"""The NAT and the policer on a running cluster, with packets that Scapy builds."""

import itertools
import os
import pathlib
import subprocess
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment

from harness import ETHERNET, wait_until
from nat_support import (HOST, ONE_PORT, POOL, SERVER, expect_error, make_tcp, make_udp,
                         open_udp_flow)
from routing_support import REPLY_ETHERNET


def read_log(tenant):
    records = []
    while page := tenant.cluster.call_api(
            "GET", f"{tenant.path}/mappings?limit=1000&cursor={len(records) + 1}")["records"]:
        records += page
    return records


def run_mappings_command(tenant, *arguments):
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
    return subprocess.run([program, "--endpoints", tenant.cluster.endpoint, "mappings",
                           tenant.spec["name"], *arguments],
                          capture_output=True, text=True, check=False)


def test_1000_tcp_flows_keep_their_mappings_through_a_move_and_failovers(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL]}})
    ports = {}

    def open_flows(hosts):
        tenant.lan.send_packets(*(make_tcp(host, 1000, SERVER, 80, "S") for host in hosts))
        for host in hosts:
            translated = tenant.wan.receive_packet()
            ports[host] = translated.sport
            assert bytes(translated) == bytes(
                ETHERNET / make_tcp(POOL, ports[host], SERVER, 80, "S"))
        tenant.wan.send_packets(*(make_tcp(SERVER, 80, POOL, ports[host], "SA", ack=2)
                                  for host in hosts))
        tenant.lan.expect_packets(*(make_tcp(SERVER, 80, host, 1000, "SA", ack=2)
                                    for host in hosts))

    open_flows([f"10.0.{index // 250}.{index % 250 + 1}" for index in range(1000)])
    relocations = (tenant.move_vswitch, tenant.kill_primary, tenant.kill_primary)
    for round_index, relocate_vswitch in enumerate(relocations):
        relocate_vswitch()
        open_flows([f"10.1.{round_index}.{index + 1}" for index in range(50)])
        tenant.wan.send_packets(*(make_tcp(SERVER, 80, POOL, port, "A", 2, 2)
                                  for port in ports.values()))
        tenant.lan.expect_packets(*(make_tcp(SERVER, 80, host, 1000, "A", 2, 2) for host in ports))
    tenant.lan.send_packets(*(make_tcp(host, 1000, SERVER, 80, "A", 2, 2) for host in ports))
    tenant.wan.expect_packets(*(make_tcp(POOL, port, SERVER, 80, "A", 2, 2)
                                for port in ports.values()))
    assert len(set(ports.values())) == len(ports) == 1150
    assert [(record["inside_address"], record["outside_port"])
            for record in read_log(tenant)] == list(ports.items())
    assert len(run_mappings_command(tenant).stdout.splitlines()) == 1150


def test_a_published_port_is_never_allocated_even_during_a_move(create_slice):
    static = {"protocol": "udp", "inside": "10.0.9.9:53", "outside": f"{POOL}:5100"}
    tenant = create_slice({"nat": {"pool": [POOL], "ports": "5000-5511",
                                   "static_mappings": [static]}})
    hosts = {open_udp_flow(tenant, HOST, 5100): HOST}
    view = tenant.get_vswitch()
    target = next(name for name in (f"s{index}" for index in range(1, 7))
                  if name not in [view["primary"], *view["backups"]])
    tenant.cluster.call_api("POST", "operations", {"move": {"slice": tenant.spec["name"],
                                                            "to": target}})
    for index in range(510):
        if index == 400:
            wait_until(lambda: tenant.get_vswitch()["primary"] == target, "the move")
        host = f"10.1.{index // 250}.{index % 250 + 1}"
        hosts[open_udp_flow(tenant, host, 5100)] = host
    assert set(hosts) == set(range(5000, 5512)) - {5100}
    tenant.wan.send_packets(*(make_udp(SERVER, 53, POOL, port) for port in [5100, *hosts]))
    tenant.lan.expect_packets(make_udp(SERVER, 53, "10.0.9.9", 53),
                              *(make_udp(SERVER, 53, host, 5100) for host in hosts.values()))


def test_exhaustion_is_refused_and_a_freed_port_is_held_across_a_move(create_slice):
    hold_s = 10
    tenant = create_slice({"nat": {"pool": [POOL], "ports": "5000-5063",
                                   "timeouts": {"tcp_closing_s": 0.1, "port_hold_s": hold_s}}})
    tenant.lan.send_packets(*(make_tcp(HOST, 1000 + index, SERVER, 80, "S") for index in range(64)))
    ports = [tenant.wan.receive_packet().sport for _ in range(64)]
    assert sorted(ports) == list(range(5000, 5064)) != ports
    refused = make_tcp("10.0.0.2", 2000, SERVER, 80, "S")
    with tenant.expect_drops("nat_ports_exhausted"):
        tenant.lan.send_packets(refused)
    expect_error(tenant.lan, POOL, 1, refused)

    closed_at = time.monotonic()
    tenant.lan.send_packets(make_tcp(HOST, 1000, SERVER, 80, "R", 2))
    tenant.wan.expect_packets(make_tcp(POOL, ports[0], SERVER, 80, "R", 2))
    wait_until(lambda: len(read_log(tenant)) == 65, "the release")
    tenant.move_vswitch()

    def try_new_host():
        drop_count = tenant.get_drop_count("nat_ports_exhausted")
        tenant.lan.send_packets(refused)
        wait_until(lambda: tenant.get_drop_count("nat_ports_exhausted") > drop_count
                   or len(read_log(tenant)) == 66, "a verdict")
        return len(read_log(tenant)) == 66

    wait_until(try_new_host, "the end of the hold")
    assert time.monotonic() - closed_at >= hold_s
    tenant.wan.expect_packets(make_tcp(POOL, ports[0], SERVER, 80, "S"))


def test_fragments_in_all_orders_with_a_move_between_them(create_slice):
    tenant = create_slice({"nat": ONE_PORT})

    def make_fragments(source, source_port, destination, destination_port, identifier):
        datagram = make_udp(source, source_port, destination, destination_port, id=identifier)
        return fragment(datagram / bytes(3985), 1480)

    for identifier, order in enumerate(itertools.permutations(range(3))):
        for sender, receiver, sent, expected in (
                (tenant.lan, tenant.wan, (HOST, 1000, SERVER, 53), (POOL, 5000, SERVER, 53)),
                (tenant.wan, tenant.lan, (SERVER, 53, POOL, 5000), (SERVER, 53, HOST, 1000))):
            fragments = make_fragments(*sent, identifier)
            sender.send_packets(fragments[order[0]])
            if identifier == 3:
                tenant.move_vswitch()
            sender.send_packets(fragments[order[1]], fragments[order[2]])
            first = receiver.receive_packet()
            # Only outbound datagrams get a new identification.
            translated = make_fragments(*expected, first.id if sender is tenant.lan else identifier)
            assert bytes(first) == bytes(ETHERNET / translated[0])
            receiver.expect_packets(*translated[1:])


@pytest.mark.parametrize("quote_size", [28, 548])
@pytest.mark.parametrize("layer", [UDP, TCP, ICMP])
def test_an_icmp_error_reaches_the_true_sender_after_a_move(create_slice, layer, quote_size):
    tenant = create_slice({"nat": ONE_PORT})

    def make_packet(source, port):
        header = ICMP(id=port) if layer is ICMP else layer(sport=port, dport=80)
        return IP(src=source, dst=SERVER, flags="DF") / header / bytes(range(200)) / bytes(1260)

    def make_error(source, port):
        return (IP(src="198.51.100.1", dst=source) / ICMP(type=3, code=4, nexthopmtu=1400)
                / bytes(make_packet(source, port))[:quote_size])

    for _ in range(2):
        tenant.lan.send_packets(make_packet(HOST, 1000))
        tenant.wan.expect_packets(make_packet(POOL, 5000))
        tenant.move_vswitch()
        tenant.wan.send_packets(make_error(POOL, 5000))
        tenant.lan.expect_packets(make_error(HOST, 1000))
    with tenant.expect_drops("nat_no_mapping"):
        tenant.wan.send_packets(make_error(POOL, 5001))
    damaged = make_error(POOL, 5000)
    damaged[ICMP].chksum = 1
    with tenant.expect_drops("bad_checksum"):
        tenant.wan.send_packets(damaged)


def test_a_router_behind_the_nat_reports_its_mtu_to_the_true_sender(create_slice):
    tenant = create_slice({"nat": ONE_PORT}, {"router": {
        "ports": [{"name": "inside", "addresses": ["203.0.113.254/24"]},
                  {"name": "outside", "addresses": ["192.0.2.254/24"], "mtu": 1400}]}})
    packet = make_udp(HOST, 1000, flags="DF") / bytes(1465)
    tenant.lan.send_packets(packet)
    error = tenant.lan.receive_packet()[IP]
    assert bytes(error) == bytes(
        IP(src="203.0.113.254", dst=HOST, id=error.id, flags=error.flags, tos=error.tos)
        / ICMP(type=3, code=4, nexthopmtu=1400) / bytes(packet)[:548])


def test_errors_from_the_inside_and_hairpinned_errors(create_slice):
    static = {"protocol": "udp", "inside": "10.0.0.2:53", "outside": f"{POOL}:5353"}
    tenant = create_slice({"nat": {**ONE_PORT, "static_mappings": [static]}})

    def make_error(cause):
        return IP(src=cause.dst, dst=cause.src) / ICMP(type=3, code=3) / bytes(cause)

    received = make_udp(SERVER, 99, "10.0.0.2", 53)
    tenant.wan.send_packets(make_udp(SERVER, 99, POOL, 5353))
    tenant.lan.expect_packets(received)
    tenant.lan.send_packets(make_error(received))
    tenant.wan.expect_packets(make_error(make_udp(SERVER, 99, POOL, 5353)))

    sent = make_udp(HOST, 1000, POOL, 5353)
    received = make_udp(POOL, 5000, "10.0.0.2", 53)
    tenant.lan.send_packets(sent, make_udp("10.0.0.2", 53, POOL, 5000), make_error(received))
    tenant.lan.expect_packets(REPLY_ETHERNET / received,
                              REPLY_ETHERNET / make_udp(POOL, 5353, HOST, 1000),
                              REPLY_ETHERNET / make_error(sent))


def test_udp_checksums_of_zero(create_slice):
    tenant = create_slice({"nat": ONE_PORT})

    def make_packet(source, port, payload, **udp_fields):
        return IP(src=source, dst=SERVER) / UDP(sport=port, dport=53, **udp_fields) / payload

    tenant.lan.send_packets(make_packet(HOST, 1000, b"none", chksum=0))
    tenant.wan.expect_packets(make_packet(POOL, 5000, b"none", chksum=0))
    # A payload that equals the checksum without it makes the sum zero.
    payload = bytes(make_packet(POOL, 5000, bytes(2)))[26:28]
    assert bytes(make_packet(POOL, 5000, payload))[26:28] == b"\xff\xff"
    tenant.lan.send_packets(make_packet(HOST, 1000, payload))
    tenant.wan.expect_packets(make_packet(POOL, 5000, payload))


def test_an_unsolicited_syn_is_answered_late_unless_it_is_a_simultaneous_open(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    unsolicited = make_tcp(SERVER, 81, POOL, 5000, "S")
    sent_at = time.monotonic()
    with tenant.expect_drops("nat_no_mapping", 2):
        tenant.wan.send_packets(make_tcp(SERVER, 80, POOL, 5000, "S"), unsolicited)
    tenant.lan.send_packets(make_tcp(HOST, 1000, SERVER, 80, "S"))
    tenant.wan.expect_packets(make_tcp(POOL, 5000, SERVER, 80, "S"))
    tenant.move_vswitch()
    expect_error(tenant.wan, POOL, 3, unsolicited)
    assert time.monotonic() - sent_at >= 6
    tenant.wan.send_packets(make_tcp(SERVER, 80, POOL, 5000, "S"))
    tenant.lan.expect_packets(make_tcp(SERVER, 80, HOST, 1000, "S"))


def test_a_renamed_nat_keeps_its_mappings(create_slice):
    function = {"nat": ONE_PORT}
    tenant = create_slice(function)
    open_udp_flow(tenant, HOST, 1000)
    function["name"] = "renamed"
    tenant.apply_spec()
    assert [flow["function"] for flow in tenant.get_flows()] == ["renamed"]
    tenant.move_vswitch()
    tenant.wan.send_packets(make_udp(SERVER, 53, POOL, 5000))
    tenant.lan.expect_packets(make_udp(SERVER, 53, HOST, 1000))


def test_the_command_reports_overwritten_records(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL], "log_records": 8}})
    ports = [open_udp_flow(tenant, HOST, 1000 + index) for index in range(24)]
    log_id = tenant.cluster.call_api("GET", f"{tenant.path}/mappings")["log_id"]
    result = run_mappings_command(tenant, "--from", "24", "--log-id", str(log_id))
    sequence, _, *fields = result.stdout.split()
    assert (sequence, fields) == ("24", ["created", "udp", f"{HOST}:1023", f"{POOL}:{ports[23]}"])
    assert result.returncode == 0
    result = run_mappings_command(tenant, "--from", "1")
    assert "Records 1 to 16 were overwritten" in result.stderr
    assert result.returncode != 0
    assert "no NAT named 'other'" in run_mappings_command(tenant, "--function", "other").stderr


def test_a_move_and_a_failover_do_not_refill_a_policer(create_slice):
    tenant = create_slice({"policer": {"from_inside": {"bits_per_s": 1, "burst_bytes": 490}}})
    packet = make_udp(HOST, 1000)
    with tenant.expect_drops("policer", 5):
        tenant.lan.send_packets(*[packet] * 15)
    tenant.wan.expect_packets(*[packet] * 10)
    for relocate_vswitch in (tenant.kill_primary, tenant.move_vswitch):
        relocate_vswitch()
        with tenant.expect_drops("policer"):
            tenant.lan.send_packets(packet)
    tenant.wan.send_packets(packet)
    tenant.lan.expect_packets(packet)
