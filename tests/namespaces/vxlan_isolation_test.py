"""No other tenant reaches a VXLAN attachment through the kernel, or stalls its gateway."""

import pathlib
import re
import resource
import socket
import struct
import sys
import time

import namespace_lab as lab
from attachment_test import UDP_SENDER
from namespace_test_base import FIREWALL, NamespaceTest, run_tests

SEGMENT_SIZE = 200
# The VXLAN, Ethernet, IPv4 and UDP headers that precede the payload in an unsegmented packet.
HEADER_SIZE = 8 + 14 + 20 + 8
BLUE_VNI = 200
TAP_MAC = "02:00:00:00:00:07"
UDP_RECEIVER = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("192.0.2.11", 9000))
while True:
    print(receiver.recv(65535).hex(), flush=True)
"""


def build_udp_frame(destination_mac, source, destination, port, payload):
    header = struct.pack("!BBHIBB", 0x45, 0, 28 + len(payload), 0, 64, socket.IPPROTO_UDP)
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    checksum = -sum(struct.unpack("!9H", header + addresses)) % 0xffff
    return (bytes.fromhex(destination_mac.replace(":", "") + "020000000008" + "0800") + header
            + struct.pack("!H8s4H", checksum, addresses, 1, port, 8 + len(payload), 0) + payload)


class VxlanIsolationTest(NamespaceTest):
    def test_a_vxlan_header_in_a_segmented_udp_payload_stays_payload(self):
        client, server, red = self.create_path("red", "vxlan", [FIREWALL])
        self.cluster.apply_slice({**red, "name": "blue", "attachments": [
            {**attachment, "vxlan": {**attachment["vxlan"], "vni": BLUE_VNI}}
            for attachment in red["attachments"]]})
        self.start_process(server, "udp", sys.executable, "-c", UDP_RECEIVER)
        server.wait_for_listener(9000)
        embedded = struct.pack("!II", 0x08000000, BLUE_VNI << 8) + bytes(64)
        payload = bytes(SEGMENT_SIZE - HEADER_SIZE) + embedded
        for arguments in ([payload.hex(), "0", str(SEGMENT_SIZE)], ["abcd", "0", "0"]):
            client.run_command(sys.executable, "-c", UDP_SENDER, *arguments)
        log_path = self.directory / "udp.log"
        lab.wait_until(lambda: "abcd" in log_path.read_text(), "last datagram")
        self.assertEqual(log_path.read_text().split(),
                         [payload[:SEGMENT_SIZE].hex(), payload[SEGMENT_SIZE:].hex(), "abcd"])

    def test_a_vxlan_packet_from_a_tap_device_is_dropped(self):
        client, server, _ = self.create_path("green", "vxlan", [FIREWALL])
        self.cluster.apply_slice({
            "name": "yellow",
            "attachments": [{"name": "lan", "gateway": "gw2",
                             "stream": {"listen": "unix:/run/lan"}},
                            {"name": "wan", "gateway": "gw1", "tap": {"name": "yellow0"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        lab.run_command(["ip", "-batch", "-"], f"""
            link set yellow0 address {TAP_MAC}
            link add yellow1 address {TAP_MAC} up type bridge""")
        for device in ("all", "yellow0", "yellow1"):
            lab.run_command(["sysctl", f"net.ipv4.conf.{device}.rp_filter=0"])
        self.start_process(server, "green", sys.executable, "-c", UDP_RECEIVER)
        server.wait_for_listener(9000)
        log_path = self.directory / "green.log"
        inner_frame = build_udp_frame("02:00:00:00:00:01", "10.0.0.2", "192.0.2.11", 9000, b"leak")
        frame = build_udp_frame(TAP_MAC, f"172.16.{client.index}.2", "172.31.0.1", 4789,
                                struct.pack("!II", 0x08000000, client.index << 8) + inner_frame)

        def count_drops():
            load = self.cluster.run_cli("get", "switch", "gw1")
            return int(load["drops"].get("vxlan_wrong_interface", 0))

        with socket.socket(socket.AF_UNIX) as sender:
            sender.connect("/run/lan")
            for count, setting in enumerate(("nomaster", "master yellow1"), 1):
                lab.run_command(f"ip link set yellow0 {setting}".split())
                sender.sendall(struct.pack("!I", len(frame)) + frame)
                lab.wait_until(lambda: log_path.read_text() or count_drops() == count, "outcome")
                self.assertEqual(log_path.read_text(), "")

    def check_bridged_underlay(self, name, table):
        client, _, _ = self.create_path(name, "vxlan", [FIREWALL])
        lab.run_command(["ip", "-batch", "-"], f"""
            link add {name} up type bridge
            address flush dev veth{client.index}
            link set veth{client.index} master {name}
            address add 172.16.{client.index}.1/24 dev {name} noprefixroute
            route add 172.16.{client.index}.0/24 dev {name} table {table}""")
        client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 192.0.2.11")

    def test_a_bridge_may_be_the_underlay(self):
        self.check_bridged_underlay("bridged", "main")

    def test_a_rule_for_the_listen_address_may_select_the_route_through_a_bridge(self):
        lab.run_command("ip rule add from 172.31.0.1 table 100".split())
        self.check_bridged_underlay("policy", 100)

    def reassign_vni_during_resolution(self, name, request_count, refusal_delay_s=None):
        """Gives the VNI to a second slice, and returns all payloads that reach the server.

        With `refusal_delay_s`, the VNI must still be refused then, and the resolution succeeds.
        """
        client, server, spec = self.create_path(name, "vxlan", [FIREWALL])
        self.start_process(server, name, sys.executable, "-c", UDP_RECEIVER)
        server.wait_for_listener(9000)
        ping = f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 192.0.2.11"
        client.run_command(ping)
        device = f"veth{server.index}"
        server.configure_network("link set underlay arp off")
        lab.run_command(["sysctl", f"net.ipv4.neigh.{device}.mcast_solicit={request_count}"])
        lab.run_command(f"ip neighbor flush dev {device}".split())

        def queue_datagram():
            client.run_command(sys.executable, "-c", UDP_SENDER, "dead", "0", "0")
            return "INCOMPLETE" in lab.run_command(f"ip neighbor show dev {device}".split())

        def apply_successor():
            try:
                self.cluster.run_cli("release", name)
                self.cluster.apply_slice({**spec, "name": f"{name}2"})
            except RuntimeError as error:
                self.assertIn("has not confirmed", str(error))
                return False
            return True

        lab.wait_until(queue_datagram, "queued datagram")
        self.cluster.run_cli("delete", "slice", name)
        if refusal_delay_s:
            time.sleep(refusal_delay_s)
            self.assertFalse(apply_successor(), "the VNI was released with a datagram queued")
            server.configure_network("link set underlay arp on")
        lab.wait_until(apply_successor, "release")
        server.configure_network("link set underlay arp on\nneighbor flush dev eth0")
        client.configure_network("neighbor flush dev eth0")
        client.run_command(ping)
        client.run_command(sys.executable, "-c", UDP_SENDER, "abcd", "0", "0")
        log_path = self.directory / f"{name}.log"
        lab.wait_until(lambda: "abcd" in log_path.read_text(), "last datagram")
        return log_path.read_text().split()

    def test_no_frame_leaves_the_neighbor_queue_after_the_release_of_its_vni(self):
        self.assertEqual(self.reassign_vni_during_resolution("cyan", 3), ["abcd"])

    def test_the_release_waits_for_a_resolution_of_over_ten_seconds(self):
        payloads = self.reassign_vni_during_resolution("pink", 600, refusal_delay_s=12)
        self.assertRegex(" ".join(payloads), "^(dead )*abcd$")

    def test_new_ports_do_not_grow_the_descriptor_table(self):
        """Each growth would block the packet thread for an RCU grace period."""
        status = pathlib.Path(f"/proc/{self.cluster.find_switch_pid('gw1')}/status").read_text()
        self.assertGreaterEqual(int(re.search(r"FDSize:\s*(\d+)", status)[1]),
                                min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


if __name__ == "__main__":
    run_tests()
