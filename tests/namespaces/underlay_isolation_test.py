"""A tenant cannot affect another's VXLAN datagrams, source address or path proofs."""

import json
import re
import sys

import bgp_session_loss_test
import namespace_lab as lab
import tenant_path_test
from floating_order_test import FLOATING_ADDRESS
from namespace_test_base import run_tests
from tenant_traffic import ETHERNET_HEADER, TenantTraffic

# Arguments: the kind of ICMP message, the floating and the remote address, and a duration in
# seconds. Forges replies to a gateway's probes every 10 ms: 40 of the kind "echo" through a new
# TAP device, or one of the kind "error" through the IP stack.
ICMP_FORGER = """
import fcntl, os, socket, struct, subprocess, sys, time
kind, floating, remote, duration = sys.argv[1:]
def build_ip_header(source, destination, protocol, size):
    return struct.pack("!BBHIBBH4s4s", 0x45, 0, 20 + size, 0, 64, protocol, 0,
                       socket.inet_aton(source), socket.inet_aton(destination))
if kind == "echo":
    tap = os.open("/dev/net/tun", os.O_RDWR)
    # TUNSETIFF, with IFF_TAP and IFF_NO_PI.
    fcntl.ioctl(tap, 0x400454ca, struct.pack("16sH22x", b"globex0", 0x1002))
    subprocess.run("ip link set globex0 address 02:00:00:00:00:01 up".split(), check=True)
    header = bytes.fromhex("020000000001 020000000002 0800") + build_ip_header(
        remote, floating, 1, 24) + bytes(8)
    address_value = int.from_bytes(socket.inet_aton(floating), "big")
else:
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    error = (build_ip_header(remote, floating, 1, 36) + b"\\x0b" + bytes(7)
             + build_ip_header(floating, remote, 17, 8) + struct.pack("!4H", 33434, 33434, 8, 0))
deadline = time.monotonic() + int(duration)
while time.monotonic() < deadline:
    if kind == "echo":
        for move_id in range(40):
            os.write(tap, header + struct.pack("=QIHH", move_id, address_value, 1, 1))
    else:
        sender.sendto(error, (floating, 0))
    print("sent", flush=True)
    time.sleep(0.01)
"""


class ForgedReplyTest(bgp_session_loss_test.EchoFilterBase):
    def start_forger(self, host, kind):
        self.start_command(kind, [*host.prefix, sys.executable, "-c", ICMP_FORGER, kind,
                                  FLOATING_ADDRESS, self.tenant_address, str(2 * lab.TIMEOUT_S)])
        lab.wait_until(lambda: (self.directory / f"{kind}.log").read_text().startswith("sent"),
                       "forged packets")

    def test_echo_replies_from_a_tap_device_prove_no_path(self):
        self.start_forger(self.standby, "echo")
        self.check_move_fails("the underlay does not send to gateway gw2")

    def test_forged_replies_do_not_hide_a_lost_route(self):
        self.start_forger(self.gateways["gw1"], "echo")
        # The errors still reach gw1 after the route has changed.
        other_host = lab.Host("tenant", self.host_cpus)
        self.connect_underlay(other_host)
        other_host.configure_network(
            f"route add {FLOATING_ADDRESS} via {self.get_underlay_address(self.gateways['gw1'])}")
        self.stop_bgp_session()
        self.start_forger(other_host, "error")
        self.set_route("gw2")
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "takeover")


class DatagramHeaderTest(tenant_path_test.TenantPathBase):
    def test_a_floating_address_is_not_the_source_for_an_on_link_route(self):
        gateway = self.gateways["gw1"]
        gateway.configure_network("route add 172.17.0.0/16 dev underlay")
        self.create_slice(self.floating_port)
        lab.wait_until(lambda: "172.16.0.100/32" in gateway.run_command("ip address show underlay"),
                       "floating address")
        (route,) = json.loads(gateway.run_command("ip -json route get 172.17.0.2"))
        self.assertEqual(route["prefsrc"], self.get_underlay_address(gateway))

    def count_aggregates(self, frame_size):
        """Returns those without and with the don't-fragment flag, of 1,000 frames to the tenant."""
        gateway = self.gateways["gw1"]
        is_aggregate = f"udp dport 4789 udp length > {frame_size + 16}"
        # Like Linux 6.1.170, the first rule reserves one identification for a whole aggregate.
        gateway.run_command(
            "nft", "add table ip kernel; add chain ip kernel output "
            "{ type filter hook output priority 0; ip protocol udp ip daddr != 172.30.0.0/24 "
            f"ip id set numgen inc mod 65536; {is_aggregate} ip frag-off 0 counter; "
            f"{is_aggregate} ip frag-off 0x4000 counter; }}")
        self.create_slice(self.floating_port, function={"meter": {}})
        traffic = TenantTraffic(self, "172.16.0.100")
        for first_number in range(0, 1000, 50):
            traffic.client.sendall(b"".join(
                frame_size.to_bytes(4, "big") + (ETHERNET_HEADER + b"%d" % number).ljust(frame_size)
                for number in range(first_number, first_number + 50)))
            lab.wait_until(lambda: len(traffic.received["egress"]) == first_number + 50, "egress")
        self.assertIn("repeats the IPv4 identifications", (self.directory / "gw1.log").read_text())
        return list(map(int, re.findall(r"packets (\d+)", gateway.run_command("nft list ruleset"))))

    def route_through_gateway(self):
        self.gateways["gw1"].configure_network(
            f"route add {self.tenant_address} via {self.tenant_address} dev underlay onlink")

    def check_aggregates_have_dont_fragment(self, frame_size):
        fragmentable_count, unfragmentable_count = self.count_aggregates(frame_size)
        self.assertEqual(fragmentable_count, 0)
        self.assertGreater(unfragmentable_count, 0)

    def test_aggregates_with_repeated_identifications_cannot_be_fragmented_on_a_link(self):
        self.check_aggregates_have_dont_fragment(1400)

    def test_small_frames_with_repeated_identifications_cannot_be_fragmented_by_a_router(self):
        self.route_through_gateway()
        self.check_aggregates_have_dont_fragment(64)

    def test_no_large_aggregate_with_repeated_identifications_passes_a_router(self):
        self.route_through_gateway()
        self.assertEqual(self.count_aggregates(1400), [0, 0])


if __name__ == "__main__":
    run_tests()
