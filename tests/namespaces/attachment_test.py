"""TAP and VXLAN attachments against the kernel's own devices."""

import filecmp
import json
import os
import pathlib
import re
import socket
import subprocess
import struct
import sys

import namespace_lab as lab
from namespace_test_base import CURL, FIREWALL, NAT, NamespaceTest, run_tests

# Prints the checksum field and the payload size of each UDP datagram that the kernel accepts.
UDP_RECEIVER = """
import socket
raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("192.0.2.11", 9000))
while True:
    payload = receiver.recv(65535)
    while (packet := raw.recv(65535))[22:24] != (9000).to_bytes(2, "big"):
        pass
    print(packet[26:28].hex(), len(payload), flush=True)
"""
# Arguments: the payload in hexadecimal, then SO_NO_CHECK and UDP_SEGMENT.
UDP_SENDER = """
import socket, sys
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.bind(("10.0.0.2", 4000))
sender.setsockopt(socket.SOL_SOCKET, 11, int(sys.argv[2]))
sender.setsockopt(socket.SOL_UDP, 103, int(sys.argv[3]))
sender.sendto(bytes.fromhex(sys.argv[1]), ("192.0.2.11", 9000))
"""
STATIC_NAT = {"nat": {**NAT["nat"], "static_mappings": [
    {"protocol": "udp", "inside": "10.0.0.2:4000", "outside": "192.0.2.65:4001"}]}}
PING = f"ping -n -c 1 -W {lab.TIMEOUT_S // 2}"


def make_zero_sum_payload(source, source_port):
    """Returns two bytes that give a datagram to 192.0.2.11:9000 a computed checksum of zero."""
    words = struct.unpack("!4H", socket.inet_aton(source) + socket.inet_aton("192.0.2.11"))
    return f"{0xffff - (sum(words) + 17 + 10 + source_port + 9000 + 10) % 0xffff:04x}"


class AttachmentTest(NamespaceTest):
    def check_transfers(self, client, url):
        """The last segment has an odd size."""
        original, copy = self.directory / "original", self.directory / "copy"
        original.write_bytes(os.urandom(8_000_001))
        for arguments in ([f"{url}/original", "--output", str(copy)],
                          [f"{url}/copy", "--header", "Expect:", "--upload-file", str(original)]):
            client.run_command(CURL, *arguments)
            self.assertTrue(filecmp.cmp(original, copy, shallow=False))
            copy.unlink()

    def check_no_checksum_errors(self, host):
        counters = json.loads(host.run_command("nstat --ignore --noupdate --zeros --json"))
        for name in ("TcpInCsumErrors", "UdpInCsumErrors", "IpInHdrErrors"):
            self.assertEqual(counters["kernel"][name], 0, name)

    def check_udp_checksums(self, client, server):
        self.start_process(server, f"{server.name}-udp", sys.executable, "-c", UDP_RECEIVER)
        server.wait_for_listener(9000)
        for arguments in (["abcd", "1", "0"],
                          [make_zero_sum_payload("192.0.2.65", 4001), "0", "0"],
                          [make_zero_sum_payload("10.0.0.2", 4000), "0", "0"],
                          ["5a" * 4000, "0", "0"],
                          ["5a" * 2500, "0", "1000"]):
            client.run_command(sys.executable, "-c", UDP_SENDER, *arguments)
        log_path = self.directory / f"{server.name}-udp.log"
        lab.wait_until(lambda: log_path.read_text().count("\n") >= 7, "seven UDP datagrams")
        checksums, sizes = zip(*map(str.split, log_path.read_text().splitlines()))
        self.assertEqual(sizes, ("2", "2", "2", "4000", "1000", "1000", "500"))
        self.assertEqual(checksums[:2], ("0000", "ffff"))
        self.assertNotIn("0000", checksums[1:])

    def test_checksums_with_offloads_on_and_off(self):
        for kind in ("tap", "vxlan"):
            for has_offloads in (True, False):
                name = f"{kind}-{has_offloads}"
                with self.subTest(name):
                    client, server, spec = self.create_path(name, kind, [STATIC_NAT], has_offloads)
                    self.check_transfers(client, "http://192.0.2.11")
                    self.check_udp_checksums(client, server)
                    spec["vswitches"][0]["functions"] = [FIREWALL]
                    self.cluster.apply_slice(spec)
                    client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 fd00:2::11")
                    self.check_transfers(client, "http://[fd00:2::11]")
                    self.check_no_checksum_errors(client)
                    self.check_no_checksum_errors(server)

    def test_oversized_vxlan_segments_respect_the_receivers_mss(self):
        client, server, _ = self.create_path("small-mtu", "vxlan", [FIREWALL])
        # The server's host forwards to a namespace behind a link with a small MTU.
        remote = lab.Host("veth", self.host_cpus)
        server.run_command("sysctl -w net.ipv4.ip_forward=1")
        server.configure_network(f"""
            link add narrow up mtu 900 type veth peer name eth0 mtu 900 netns {remote.name}
            address add 203.0.113.1/24 dev narrow""")
        remote.configure_network("""
            link set eth0 up
            address add 203.0.113.2/24 dev eth0
            route add default via 203.0.113.1""")
        spec = self.cluster.run_cli("get", "slice", "small-mtu")["spec"]
        spec["attachments"][1]["next_hops"] = ["203.0.113.0/24 via 192.0.2.12"]
        self.cluster.apply_slice(spec)
        self.start_process(remote, "remote-iperf3", "iperf3 -s")
        remote.wait_for_listener(5201)
        client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 203.0.113.2")
        client.run_command("iperf3 -c 203.0.113.2 -n 8M")
        counters = json.loads(server.run_command("nstat --ignore --noupdate --zeros --json"))
        self.assertEqual(counters["kernel"]["IpFragFails"], 0)

    def test_the_first_packet_waits_for_neighbor_resolution(self):
        for kind in ("tap", "vxlan"):
            client, _, _ = self.create_path(f"first-{kind}", kind, [FIREWALL])
            for address in ("192.0.2.12", "fd00:2::12", "10.0.0.1", "fd00:1::1"):
                client.run_command(f"{PING} {address}")

    def test_a_host_resolves_the_gateway_through_a_bridge_with_an_mld_querier(self):
        client, _, _ = self.create_path("snooping", "tap", [FIREWALL])
        client.configure_network("""
            address flush dev eth0
            link add bridge0 type bridge mcast_query_response_interval 10
            link set eth0 master bridge0
            link add port0 up master bridge0 type veth peer name host0
            address add fe80::2/64 dev bridge0 nodad
            address add fd00:1::2/64 dev host0 nodad
            link set host0 up
            link set bridge0 up
            link set bridge0 type bridge mcast_querier 1""")
        # The bridge floods until the query's response interval has passed.
        client.run_command("sh -c", "sleep 0.5; ping -c 1 -w 10 -I host0 fd00:1::1")
        # An unsolicited advertisement also completes the entry, but leaves it unconfirmed.
        self.assertIn("REACHABLE", client.run_command("ip neighbor show fd00:1::1 dev host0"))

    def test_a_tap_device_survives_an_address_change_and_returns_after_deletion(self):
        client, _, spec = self.create_path("change", "tap", [FIREWALL])
        spec["attachments"][0]["addresses"].append("10.0.0.3/24")
        self.cluster.apply_slice(spec)
        client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 10.0.0.3")
        client.run_command("ip link delete eth0")
        device_name = spec["attachments"][0]["tap"]["name"]
        lab.wait_until(lambda: device_name in dict(map(reversed, socket.if_nameindex())), "device")
        self.cluster.run_cli("delete", "slice", "change")
        lab.wait_until(lambda: device_name not in dict(map(reversed, socket.if_nameindex())),
                       "removal of the device")

    def test_a_recreated_tap_device_is_not_ready_until_it_is_set_up(self):
        client, server, _ = self.create_path("restart", "tap", [FIREWALL])
        self.addCleanup(self.cluster.run_cli, "delete", "slice", "restart")

        def get_slice():
            return self.cluster.run_cli("describe", "slice", "restart")["slice"]

        def reconnect_device(host, index):
            lab.wait_until(lambda: "recreated" in get_slice()["attachments"][index]["detail"],
                           "report of a recreated device")
            self.assertEqual(get_slice()["health"], "HEALTH_UNAVAILABLE")
            host.connect_device(index + 1)
            lab.wait_until(lambda: get_slice()["health"] == "HEALTH_PROTECTED", "protection")

        command = pathlib.Path(f"/proc/{self.cluster.find_switch_pid('gw1')}/cmdline").read_text()
        self.cluster.kill_switch("gw1")
        lab.wait_until(lambda: not get_slice()["attachments"][0]["ready"], "exit of gw1")
        gateway = subprocess.Popen(command.split("\0")[:-1])
        self.addClassCleanup(gateway.wait)
        self.addClassCleanup(gateway.kill)
        reconnect_device(client, 0)
        client.configure_network("address add 10.0.0.2/24 dev eth0")
        client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 10.0.0.1")
        server.run_command("ip link delete eth0")
        reconnect_device(server, 1)

    def test_bridged_hosts_resolve_each_other_and_vxlan_is_never_fragmented(self):
        client, server = lab.Host("tap", self.host_cpus), lab.Host("vxlan", self.host_cpus)
        spec = lab.create_path(self.cluster, "bridged", client, server, [FIREWALL])
        for attachment in spec["attachments"]:
            for key in ("addresses", "mac_address", "proxy_prefixes"):
                attachment.pop(key, None)
        self.cluster.apply_slice(spec)
        server.configure_network("""
            address add 10.0.0.3/24 dev eth0
            address add fd00:1::3/64 dev eth0 nodad""")
        self.cluster.run_cli("move", "bridged", "--to", "s4")
        client.run_command(f"{PING} fd00:1::3")
        client.run_command(f"{PING} -s 1422 10.0.0.3")
        with self.assertRaisesRegex(RuntimeError, " 0 received"):
            client.run_command("ping -c 1 -W 0.2 -s 1423 10.0.0.3")
        lab.wait_until(lambda: "underlay_mtu" in json.dumps(
            self.cluster.run_cli("describe", "slice", "bridged")), "underlay_mtu counter")

    def test_health_checks_follow_linux_backends(self):
        load_balancer = {"load_balancer": {"backend_port": "outside", "services": [{
            "protocol": "tcp", "address": "198.51.100.80", "port": 80,
            "health_check": {"interval_s": 0.2},
            "backends": [{"address": "192.0.2.11"}, {"address": "192.0.2.12", "port": 81}]}]}}
        client, server, _ = self.create_path("health", "tap", [load_balancer])

        def wait_for_health(expected):
            lab.wait_until(lambda: dict(re.findall(
                r'"address": "([^"]+)", "health": "(\w+)"',
                json.dumps(self.cluster.run_cli("describe", "slice", "health")))) == expected,
                f"health {expected}")

        wait_for_health({"192.0.2.11:80": "healthy", "192.0.2.12:81": "unhealthy"})
        for _ in range(8):
            self.assertEqual(client.run_command(f"{CURL} http://198.51.100.80/addresses"),
                             "10.0.0.2 192.0.2.11")
        server.configure_network("address delete 192.0.2.11/24 dev eth0")
        wait_for_health({"192.0.2.11:80": "unhealthy", "192.0.2.12:81": "unhealthy"})

    def test_a_second_slice_cannot_claim_a_port(self):
        for kind, message in (("tap", "already uses TAP device"), ("vxlan", "already uses VNI")):
            _, _, spec = self.create_path(f"owner-{kind}", kind, [FIREWALL])
            with self.assertRaisesRegex(RuntimeError, f"owner-{kind}/lan {message}"):
                self.cluster.apply_slice({**spec, "name": "second"})

    def test_vxlan_input_needs_the_vni_and_the_remote_address(self):
        first, _, _ = self.create_path("vni-first", "vxlan", [FIREWALL])
        second, _, _ = self.create_path("vni-second", "vxlan", [FIREWALL])
        first.configure_network(f"""
            link delete eth0
            link add eth0 up type vxlan id {second.index} remote 172.31.0.1 dstport 4789
            address add 10.0.0.2/24 dev eth0""")
        with self.assertRaisesRegex(RuntimeError, " 0 received"):
            first.run_command("ping -c 1 -W 0.2 10.0.0.1")
        lab.wait_until(lambda: "vxlan_unknown_vni" in json.dumps(
            self.cluster.run_cli("describe", "switch", "gw1")), "vxlan_unknown_vni counter")
        second.run_command(f"{PING} 10.0.0.1")


class ExampleTest(NamespaceTest):
    """Has its own cluster, because the example listens on all addresses of its gateway."""

    def test_the_commands_in_the_linux_hosts_example(self):
        path = pathlib.Path(__file__).parents[2] / "examples/linux-hosts.yaml"
        _, client_text, server_text, _ = path.read_text().split("\n#\n")
        server = lab.Host("veth", self.host_cpus)
        lab.run_command(["ip", "-batch", "-"], f"""
            link add example up type veth peer name underlay netns {server.name}
            address add 172.16.0.1/24 dev example""")
        server.configure_network("""
            link set underlay up
            address add 172.16.0.2/24 dev underlay""")
        self.cluster.run_cli("apply", "--wait", "-f", str(path))
        for prefix, text in (([], client_text), (server.prefix, server_text)):
            for command in re.findall(r"^#   (.+)$", text, re.MULTILINE):
                lab.run_command([*prefix, *command.split()])
        ping = f"ip netns exec client {PING}"
        lab.run_command(f"{ping} 192.0.2.11".split())
        self.cluster.run_cli("move", "linux-hosts", "--to", "s4")
        # The client's MTU of 1,500 exceeds that of the VXLAN device.
        with self.assertRaisesRegex(RuntimeError, r"Frag needed and DF set \(mtu = 1450\)"):
            lab.run_command(f"{ping} -M do -s 1472 192.0.2.11".split())
        for mode in ("want", "dont"):
            lab.run_command(f"{ping} -M {mode} -s 1472 192.0.2.11".split())


if __name__ == "__main__":
    run_tests()
