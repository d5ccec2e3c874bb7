"""`zinnia apply` under traffic, alone and during a move of the changed vswitch."""

import contextlib
import json
import os
import socket
import subprocess
import threading

import pytest
from scapy.layers.inet import UDP

from harness import ETHERNET, Attachment, wait_until
from routing_support import add_site, make_ip, make_routed_spec

WITH_AND_WITHOUT_MOVE = pytest.mark.parametrize("during_move", [False, True])


class NumberedStream:
    """Sends about 2,000 numbered packets per second of one flow, and records their arrival."""

    def __init__(self, sender, receiver, source, destination):
        self.sender, self.receiver = sender, receiver
        self.header = bytes(ETHERNET / make_ip(source, destination)
                            / UDP(sport=7000, dport=7000, chksum=0) / bytes(4))[:-4]
        self.sent_count = 0
        self.numbers = []
        self.destinations = set()
        self.is_stopping = threading.Event()
        self.threads = [threading.Thread(target=target, daemon=True)
                        for target in (self.send_numbers, self.receive_numbers)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, error_type, *_):
        if error_type is None:
            self.wait_for_progress()
        self.is_stopping.set()
        self.threads[0].join()
        if error_type is None:
            self.sender.send_packets(self.header + b"last")
            self.threads[1].join()

    def send_numbers(self):
        while not self.is_stopping.wait(0.001):
            for _ in range(2):
                self.sender.send_packets(self.header + self.sent_count.to_bytes(4, "big"))
                self.sent_count += 1

    def receive_numbers(self):
        while (frame := self.receiver.receive_frame())[-4:] != b"last":
            self.numbers.append(int.from_bytes(frame[-4:], "big"))
            self.destinations.add(socket.inet_ntoa(frame[30:34]))

    def wait_for_progress(self):
        number = self.sent_count + 100
        wait_until(lambda: self.numbers and self.numbers[-1] >= number, f"packet {number}")

    def assert_clean(self):
        assert self.numbers == list(range(self.sent_count))


@contextlib.contextmanager
def run_streams(first, second, first_address, second_address):
    """Runs a stream each way, and asserts that none loses, repeats or reorders a packet."""
    with NumberedStream(first, second, first_address, second_address) as forward, \
            NumberedStream(second, first, second_address, first_address) as reverse:
        yield
    forward.assert_clean()
    reverse.assert_clean()


def apply_with_cli(tenant, during_move):
    """Runs `zinnia apply` on the edited spec, while the first vswitch moves if `during_move`."""
    for attachment in tenant.spec["attachments"]:
        attachment.setdefault("gateway", "gw1")
        attachment.setdefault("stream", {"listen": f"unix:{tenant.get_socket_path(attachment)}"})
    path = tenant.cluster.directory / "update.yaml"
    path.write_text(json.dumps(tenant.spec).replace("ACTION_ALLOW", "allow"))
    name = tenant.spec["vswitches"][0]["name"]
    is_applied = threading.Event()
    errors = []

    def move_until_applied():
        try:
            while during_move and not is_applied.is_set():
                tenant.move_vswitch(name)
        except (AssertionError, RuntimeError) as error:
            errors.append(error)

    mover = threading.Thread(target=move_until_applied)
    mover.start()
    try:
        subprocess.run([os.path.join(os.environ["ZINNIA_BINARY_DIRECTORY"], "zinnia"),
                        "--endpoints", tenant.cluster.endpoint, "apply", "--wait", "-f", path],
                       check=True)
    finally:
        is_applied.set()
        mover.join()
    assert not errors


def connect_attachment(tenant, index):
    attachment = tenant.spec["attachments"][index]
    path = attachment["stream"]["listen"].removeprefix("unix:")
    tenant.attachments[attachment["name"]] = Attachment(path)
    return tenant.attachments[attachment["name"]]


@WITH_AND_WITHOUT_MOVE
def test_rule_change(create_slice, during_move):
    rules = [{"action": "ACTION_ALLOW", "from": "inside"}]
    tenant = create_slice({"firewall": {"rules": rules}})
    with run_streams(tenant.lan, tenant.wan, "10.0.0.1", "192.0.2.1"):
        for port in range(1, 6):
            rules[0]["destination_ports"] = [str(port)]
            apply_with_cli(tenant, during_move)
    denied, allowed = (make_ip("10.0.0.1", "192.0.2.1") / UDP(dport=port) for port in (4, 5))
    with tenant.expect_drops("policy"):
        tenant.lan.send_packets(denied, allowed)
    tenant.wan.expect_packets(allowed)


@WITH_AND_WITHOUT_MOVE
def test_backend_change(create_slice, during_move):
    service = {"protocol": "udp", "address": "192.0.2.1", "port": 7000,
               "backends": [{"address": "10.0.0.1"}]}
    tenant = create_slice({"load_balancer": {"services": [service]}})
    # A removed backend loses its UDP flows if it answers nothing for 10 s.
    with NumberedStream(tenant.wan, tenant.lan, "198.51.100.1", "192.0.2.1") as stream, \
            NumberedStream(tenant.lan, tenant.wan, "10.0.0.1", "198.51.100.1") as replies:
        for host in range(2, 7):
            service["backends"] = [{"address": f"10.0.0.{host}"}]
            apply_with_cli(tenant, during_move)
    replies.assert_clean()
    stream.assert_clean()
    assert stream.destinations == {"10.0.0.1"}
    tenant.wan.send_packets(make_ip("198.51.100.2", "192.0.2.1") / UDP(dport=7000))
    tenant.lan.expect_packets(make_ip("198.51.100.2", "10.0.0.6") / UDP(dport=7000))


@WITH_AND_WITHOUT_MOVE
def test_adding_and_removing_an_edge_site(create_slice, during_move):
    tenant = create_slice(**make_routed_spec(3))
    spec = tenant.spec
    with run_streams(tenant.site2, tenant.site3, "10.2.0.1", "10.3.0.1"):
        for number in (4, 5):
            add_site(spec, number)
            apply_with_cli(tenant, during_move)
            connect_attachment(tenant, -1)
        # This changes the index of every other port.
        for items in (spec["attachments"], spec["links"],
                      spec["vswitches"][0]["functions"][0]["router"]["ports"]):
            del items[0]
        apply_with_cli(tenant, during_move)
        with run_streams(tenant.site4, tenant.site5, "10.4.0.1", "10.5.0.1"):
            assert tenant.site1.reader.read(1) == b""
    assert tenant.get_drop_count("link_reset") == 0


@WITH_AND_WITHOUT_MOVE
def test_inserting_and_removing_a_vswitch(create_slice, during_move):
    tenant = create_slice(**make_routed_spec(4))
    spec = tenant.spec
    with run_streams(tenant.site1, tenant.site2, "10.1.0.1", "10.2.0.1"), \
            NumberedStream(tenant.site3, tenant.site4, "10.3.0.1", "10.4.0.1") as forward, \
            NumberedStream(tenant.site4, tenant.site3, "10.4.0.1", "10.3.0.1") as reverse:
        spec["vswitches"].append({"name": "count", "functions": [{"meter": {}}]})
        spec["links"][3:] = [{"from": "site4", "to": "count.inside"},
                             {"from": "count.outside", "to": "core.site4"}]
        apply_with_cli(tenant, during_move)
        forward.wait_for_progress()
        reverse.wait_for_progress()
        assert tenant.get_counters("meter")["flow_count"] == 1
        del spec["vswitches"][1]
        spec["links"][3:] = [{"from": "site4", "to": "core.site4"}]
        apply_with_cli(tenant, during_move)
    forward.assert_clean()
    reverse.assert_clean()
    assert tenant.get_drop_count("link_reset") == 0


@WITH_AND_WITHOUT_MOVE
def test_changing_the_gateway_of_an_attachment(create_slice, during_move):
    tenant = create_slice(**make_routed_spec(4))
    attachment = tenant.spec["attachments"][2]
    with run_streams(tenant.site1, tenant.site2, "10.1.0.1", "10.2.0.1"):
        for index, gateway in enumerate(["gw2", "gw1", "gw2"]):
            former = tenant.site3
            # Both gateways share a file system here, so each listener needs its own path.
            attachment["gateway"] = gateway
            attachment["stream"] = {"listen": f"unix:{tenant.get_socket_path(attachment)}{index}"}
            apply_with_cli(tenant, during_move)
            assert former.reader.read(1) == b""
            former.close_socket()
            with run_streams(connect_attachment(tenant, 2), tenant.site4, "10.3.0.1", "10.4.0.1"):
                pass
