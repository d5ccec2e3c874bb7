"""Behavior that depends on the TCP, neighbor caches and autoconfiguration of Linux hosts."""

import sys

import namespace_lab as lab
from namespace_test_base import FIREWALL, NAT, NamespaceTest, run_tests

# Connects from one port to each argument after that port, then uses the connections.
SHARED_PORT_CLIENT = """
import socket, sys
connections = []
for address in sys.argv[2:]:
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    connection.settimeout(30)
    connection.bind(("10.0.0.2", int(sys.argv[1])))
    connection.connect((address, 80))
    connections.append(connection)
for connection in connections:
    connection.sendall(b"GET /addresses HTTP/1.0\\r\\n\\r\\n")
    print(connection.makefile().read().splitlines()[-1])
"""
# Advertises the argument, a link-local address, as a default router.
ADVERTISER = """
import socket, sys
index = socket.if_nametoindex("eth0")
sender = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
sender.bind((sys.argv[1], 0, 0, index))
sender.sendto(bytes.fromhex("8600000040000708") + bytes(8), ("ff02::1", 0, 0, index))
"""
NEW_MAC_ADDRESS = "02:00:00:00:00:99"


class LinuxBehaviorTest(NamespaceTest):
    def test_one_client_port_connects_to_a_backend_and_to_its_service(self):
        load_balancer = {"load_balancer": {"backend_port": "outside", "services": [{
            "protocol": "tcp", "address": "198.51.100.80", "port": 80,
            "backends": [{"address": "192.0.2.11"}]}]}}
        client, _, _ = self.create_path("direct", "tap", [load_balancer])
        for arguments in (["4000", "192.0.2.11", "198.51.100.80"],
                          ["4001", "198.51.100.80", "192.0.2.11"]):
            with self.subTest(arguments):
                self.assertEqual(
                    client.run_command(sys.executable, "-c", SHARED_PORT_CLIENT, *arguments),
                    "10.0.0.2 192.0.2.11\n" * 2)

    def test_only_an_allowed_router_becomes_a_default_router(self):
        firewall = {"firewall": {"rules": [
            {"action": "allow", "from": "outside", "protocol": "icmp", "source": "fe80::1"}]}}
        client, server, spec = self.create_path("routers", "tap", [FIREWALL])
        spec["vswitches"][0]["functions"] = [firewall]
        spec["attachments"] = [{key: attachment[key] for key in ("name", "gateway", "tap")}
                               for attachment in spec["attachments"]]
        self.cluster.apply_slice(spec)
        for address in ("fe80::9", "fe80::1"):
            server.configure_network(f"address add {address}/64 dev eth0 nodad")

        def advertise_routers():
            for address in ("fe80::9", "fe80::1"):
                server.run_command(sys.executable, "-c", ADVERTISER, address)
            return "via fe80::1 " in client.run_command("ip -6 route")

        lab.wait_until(advertise_routers, "default route via fe80::1")
        self.assertNotIn("via fe80::9 ", client.run_command("ip -6 route"))

    def test_neighbors_learn_a_new_mac_address_although_announcements_are_lost(self):
        _, server, spec = self.create_path("announce", "vxlan", [NAT])
        addresses = ["192.0.2.1", "192.0.2.65", "fd00:2::1", "fd00:2::65"]
        # The host sends nothing to these addresses, so only an announcement updates an entry.
        for address in addresses:
            server.configure_network(
                f"neighbor replace {address} dev eth0 lladdr 02:00:00:00:00:02 nud stale")
        # With this wrong entry, the underlay loses everything that the gateway sends.
        underlay_neighbor = f"172.16.{server.index}.2 dev veth{server.index}"
        lab.run_command(f"ip neighbor replace {underlay_neighbor} lladdr 02:00:00:00:00:77".split())
        self.cluster.run_cli("delete", "slice", "announce")
        self.cluster.run_cli("release", "announce")
        spec["attachments"][1]["mac_address"] = NEW_MAC_ADDRESS
        spec["attachments"][1]["proxy_prefixes"].append("fd00:2::65")
        self.cluster.apply_slice(spec)
        self.assertNotIn(NEW_MAC_ADDRESS, server.run_command("ip neighbor"))
        lab.run_command(f"ip neighbor delete {underlay_neighbor}".split())
        lab.wait_until(
            lambda: server.run_command("ip neighbor").count(NEW_MAC_ADDRESS) == len(addresses),
            f"{NEW_MAC_ADDRESS} for each of {addresses}")


if __name__ == "__main__":
    run_tests()
