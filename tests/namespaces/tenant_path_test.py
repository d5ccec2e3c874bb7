"""An attachment moves only to a gateway that reaches the tenant, and keeps its path's state."""

import concurrent.futures
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

import floating_address_test
import floating_test_base
import namespace_lab as lab
from namespace_test_base import FIREWALL, run_tests

# Connects to the gateways in its arguments, and answers their stop records.
STREAM_CLIENT = """
import socket, sys, threading
def serve_connection(address):
    connection = socket.create_connection((address, 7000))
    reader = connection.makefile("rb")
    while header := reader.read(4):
        if not reader.read(int.from_bytes(header, "big")):
            connection.sendall(header)
for address in sys.argv[1:]:
    threading.Thread(target=serve_connection, args=[address]).start()
"""
# Sends a frame without IP, with VNI 1.
VXLAN_SENDER = """
import socket
socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(
    bytes.fromhex("0800000000000100 020000000001 020000000002 88b5") + bytes(50),
    ("172.16.0.100", 4789))
"""
# Answers each 7,000 bytes with tcpi_data_segs_in, the number of segments so far.
TCP_SINK = """
import socket
connection = socket.create_server(("192.0.2.11", 9000)).accept()[0]
while connection.recv(7000, socket.MSG_WAITALL):
    connection.sendall(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 156)[152:])
"""
# Sends 7,000 bytes for each line that it reads. Prints the sink's count, also at the start.
TCP_SOURCE = """
import socket, sys
connection = socket.create_connection(("192.0.2.11", 9000), 120)
print(0, flush=True)
for _ in sys.stdin:
    connection.sendall(bytes(7000))
    print(int.from_bytes(connection.recv(4), sys.byteorder), flush=True)
"""


class TenantPathBase(floating_test_base.FloatingTest):
    floating_interface = "underlay"
    floating_subnet = "172.16.0"
    get_underlay_address = floating_address_test.SharedSegmentTest.get_underlay_address
    connect_underlay = floating_address_test.SharedSegmentTest.connect_underlay

    def setUp(self):
        super().setUp()
        self.directory = pathlib.Path(tempfile.mkdtemp(dir=self.root_directory))
        lab.run_command("ip link add segment up type bridge".split())
        self.addCleanup(lab.run_command, ["ip", "-batch", "-"], "link del segment\nlink del fabric")
        self.tenant = lab.Host("tenant", self.host_cpus)
        for host in (self.tenant, *self.gateways.values()):
            self.connect_underlay(host)
            host.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=1 "
                             "net.ipv4.conf.underlay.arp_announce=2")
        self.standby = self.gateways["gw2"]
        self.tenant_address = self.get_underlay_address(self.tenant)
        self.floating_port = {"vxlan": {"vni": 1, "remote": self.tenant_address,
                                        "listen": "172.16.0.100", "floating_interface": "underlay"}}
        self.start_cluster()

    def create_slice(self, port, name="acme", function=FIREWALL, standbys=("gw2",)):
        self.cluster.apply_slice({
            "name": name,
            "attachments": [{"name": "lan", "gateway": "gw1", **port},
                            {"name": "wan", "gateway": "gw1",
                             "stream": {"listen": f"unix:/run/{name}-wan-{{gateway}}"}}],
            "vswitches": [{"name": "edge", "functions": [function]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        self.wait_for_standbys(list(standbys))

    def get_lan(self):
        return self.cluster.run_cli("get", "slice", "acme")["attachments"][0]

    def wait_for_standbys(self, names):
        lab.wait_until(lambda: self.get_lan()["standbys"] == names, f"standbys {names}")

    def set_standby_connected(self, is_connected):
        """The standby's interface keeps its carrier."""
        setting = "master segment" if is_connected else "nomaster"
        lab.run_command(f"ip link set veth{self.standby.index} {setting}".split())

    def move_lan(self, *options):
        self.cluster.run_cli("move", "acme/lan", "--to", "gw2", *options)
        self.assertEqual(self.get_lan()["gateway"], "gw2")

    def check_move_fails(self, cause):
        with self.assertRaisesRegex(RuntimeError, cause):
            self.move_lan()
        self.assertEqual(self.get_lan()["gateway"], "gw1")


class TenantPathTest(TenantPathBase):
    def test_a_floating_address_moves_only_once_the_target_has_resolved_its_next_hop(self):
        self.set_standby_connected(False)
        self.create_slice(self.floating_port)
        self.check_move_fails("gw2 does not reach the next hop")
        self.set_standby_connected(True)
        self.move_lan()

    def test_a_standby_resolves_its_next_hop_and_a_move_verifies_it(self):
        self.create_slice(self.floating_port)
        command = f"ip neighbor show {self.tenant_address}"
        lab.wait_until(lambda: "lladdr" in self.standby.run_command(command), "neighbor entry")
        self.set_standby_connected(False)
        self.check_move_fails("gw2 does not reach the next hop")

    def test_a_permanent_neighbor_entry_needs_no_answer_and_stays(self):
        self.standby.configure_network(
            f"neighbor replace {self.tenant_address} lladdr 02:00:00:00:00:09 dev underlay")
        self.create_slice(self.floating_port)
        self.check_move_fails("does not answer the pings that gateway gw2 sends")
        self.tenant.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1")
        self.move_lan()
        self.assertIn("PERMANENT", self.standby.run_command("ip neighbor"))

    def test_a_gateway_whose_floating_interface_is_down_is_no_standby(self):
        self.create_slice(self.floating_port)
        self.standby.configure_network("link set underlay down")
        self.check_move_fails("gw2")
        self.wait_for_standbys([])
        self.standby.configure_network("link set underlay up")
        self.wait_for_standbys(["gw2"])
        self.move_lan()

    def test_a_gateway_whose_arp_setting_changes_neither_gets_nor_keeps_the_address(self):
        self.create_slice(self.floating_port)
        self.standby.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=3")
        self.check_move_fails("gw2")
        self.standby.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=1")
        self.wait_for_standbys(["gw2"])
        self.gateways["gw1"].run_command("sysctl net.ipv4.conf.underlay.arp_ignore=3")
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "takeover")

    def test_known_bug_gw_530_a_move_commits_behind_a_filter_of_the_segment(self):
        self.create_slice(self.floating_port)
        lab.run_command(["nft", "add table bridge filter; add chain bridge filter forward "
                         "{ type filter hook forward priority 0; "
                         f"oifname veth{self.standby.index} udp dport 4789 drop; }}"])
        self.addCleanup(lab.run_command, "nft delete table bridge filter".split())
        with self.assertRaises(AssertionError, msg="GW-530 no longer shows"):
            self.check_move_fails("gw2")

    def test_a_move_removes_no_other_address_with_the_same_loopback_peer(self):
        self.create_slice(self.floating_port)
        lab.wait_until(lambda: self.has_address("gw1", "172.16.0.100"), "floating address")
        source = self.gateways["gw1"]
        # As a gateway adds the floating address 10.16.0.100, but without a renewal to restore it.
        source.configure_network("address add 10.16.0.100 peer 127.16.0.100 scope host dev lo")
        self.move_lan()
        lab.wait_until(lambda: "172.16.0.100" not in source.run_command("ip address"), "removal")
        self.assertIn("10.16.0.100", source.run_command("ip address"))

    def test_a_move_and_a_restart_in_place_keep_the_learned_segment_size(self):
        client, server, _ = self.create_path("acme", "vxlan", [FIREWALL])
        server.configure_network("route replace default via 192.0.2.1 advmss 900")
        self.start_process(server, "sink", sys.executable, "-c", TCP_SINK)
        server.wait_for_listener(9000)
        self.wait_for_standbys(["gw2"])
        with subprocess.Popen([*client.prefix, sys.executable, "-c", TCP_SOURCE], bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as source:
            counts = [int(source.stdout.readline())]

            def check_upload():
                source.stdin.write(b"\n")
                counts.append(int(source.stdout.readline()))
                self.assertGreaterEqual(counts[-1] - counts[-2], 7000 / 900)

            # The target splits these segments before the handoff, unless the test is delayed.
            with concurrent.futures.ThreadPoolExecutor() as pool:
                move = pool.submit(self.move_lan)
                lab.wait_until(lambda: self.has_address("gw2", self.get_floating_address(1)),
                               "announcement")
                check_upload()
                move.result()
            lab.restart_gateway(self.processes["gw2"].pid, self.directory / "gw2.log")
            check_upload()

    def test_a_restart_request_from_another_network_namespace_gets_the_outcome(self):
        program = self.cluster.binary_directory / "zinnia-switch"
        self.tenant.run_command(f"{program} --restart {self.processes['gw1'].pid}")
        self.assertIn("restarted in place", (self.directory / "gw1.log").read_text())

    def test_a_floating_address_is_deprecated_a_second_before_it_expires(self):
        """That aligns the kernel's checks, which are a second apart, with the last renewal."""
        self.create_slice(self.floating_port)
        lab.wait_until(lambda: "valid_lft 2sec preferred_lft 1sec" in self.gateways["gw1"]
                       .run_command("ip address show underlay"), "renewed address")

    def measure_expiry_spread_s(self):
        """Kills gw1. Returns a lower bound of the time between its four addresses' expiries."""
        addresses = [f"172.16.0.{100 + index}" for index in range(4)]
        for vni, (name, address) in enumerate(zip(("acme", "red", "green", "blue"), addresses), 1):
            self.create_slice(
                {"vxlan": {**self.floating_port["vxlan"], "vni": vni, "listen": address}}, name)

        def count_addresses():
            output = self.gateways["gw1"].run_command("ip address show underlay")
            return sum(f"{address}/32" in output for address in addresses)

        lab.wait_until(lambda: count_addresses() == len(addresses), "floating addresses")
        self.processes["gw1"].kill()
        lab.wait_until(lambda: count_addresses() < len(addresses), "first expiry")
        poll_times = [time.monotonic()]
        lab.wait_until(lambda: poll_times.append(time.monotonic()) or count_addresses() == 0,
                       "last expiry")
        return poll_times[-2] - poll_times[0]

    def test_the_floating_addresses_of_a_killed_gateway_expire_together(self):
        """The kernel's checks are 1 s apart. Load can delay one, so the test has four attempts."""
        for _ in range(4):
            if (spread_s := self.measure_expiry_spread_s()) < 0.5:
                return
            self.doCleanups()
            self.setUp()
        self.fail(f"the addresses expired {spread_s:.2f} s apart")

    def test_the_next_tenant_gets_no_frame_from_the_remote_arp_queue(self):
        self.create_slice(self.floating_port)
        lab.run_command(f"ip link set veth{self.tenant.index} nomaster".split())
        self.tenant.configure_network("neighbor flush all")
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        self.cluster.run_cli("delete", "slice", "acme")
        lab.wait_until(lambda: not self.has_address("gw1", "172.16.0.100"), "withdrawal")
        lab.run_command(f"ip link set veth{self.tenant.index} master segment".split())
        self.cluster.run_cli("release", "acme")
        self.create_slice(self.floating_port)
        self.assertFalse(self.has_received_queued_frame())

    def has_received_queued_frame(self):
        def read_drops_after_malformed_frame():
            self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER.replace("88b5", "0800"))
            return self.cluster.run_cli("describe", "slice", "acme")["statistics"]["drops"]

        lab.wait_until(read_drops_after_malformed_frame, "the next tenant's frame")
        return "not_ip" in read_drops_after_malformed_frame()

    def create_slice_after_queued_frame(self):
        self.tenant.run_command("sysctl net.ipv4.neigh.underlay.mcast_solicit=600")
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        self.create_slice(self.floating_port)

    def test_a_slice_gets_no_frame_that_waited_for_its_floating_address(self):
        self.create_slice_after_queued_frame()
        self.assertFalse(self.has_received_queued_frame())

    def test_a_standby_that_announces_first_gets_no_frame_that_waited_for_the_address(self):
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        self.processes["gw1"].send_signal(signal.SIGSTOP)
        self.create_slice(self.floating_port, standbys=())
        self.assertFalse(self.has_received_queued_frame())

    def test_a_standby_still_drops_those_frames_after_a_restart_in_place(self):
        self.tenant.run_command("sysctl net.ipv4.neigh.underlay.mcast_solicit=600")
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        lab.run_command(f"ip link set veth{self.gateways['gw1'].index} nomaster".split())
        self.create_slice(self.floating_port)
        lab.restart_gateway(self.processes["gw2"].pid, self.directory / "gw2.log")
        self.processes["gw1"].kill()
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "takeover")
        self.assertFalse(self.has_received_queued_frame())

    def test_the_target_of_an_early_move_gets_no_frame_that_waited_for_the_address(self):
        lab.run_command(f"ip link set veth{self.gateways['gw1'].index} nomaster".split())
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        self.create_slice(self.floating_port)
        self.move_lan()
        self.assertFalse(self.has_received_queued_frame())

    def test_no_other_slice_gets_an_address_whose_frame_waits_during_a_partition(self):
        self.create_slice(self.floating_port)
        lab.run_command(f"ip link set veth{self.tenant.index} nomaster".split())
        self.tenant.configure_network("neighbor flush all")
        self.tenant.run_command("sysctl net.ipv4.neigh.underlay.mcast_solicit=600")
        self.tenant.run_command(sys.executable, "-c", VXLAN_SENDER)
        self.cluster.run_cli("delete", "slice", "acme")
        with self.assertRaisesRegex(RuntimeError, "`zinnia release acme`"):
            self.create_slice(self.floating_port, "next")

    def test_a_move_verifies_the_next_hop_of_a_rule_for_the_floating_address(self):
        self.standby.configure_network("""
            rule add from 172.16.0.96/28 table 100
            route add default via 172.16.0.250 table 100""")
        self.create_slice(self.floating_port)
        self.check_move_fails("gw2 does not reach the next hop")
        self.tenant.configure_network("address add 172.16.0.250/24 dev underlay")
        self.move_lan()

    def test_a_move_ignores_a_dead_next_hop_of_a_multipath_route(self):
        self.standby.configure_network(f"""
            link add spare up type bridge
            address add 172.17.0.1/24 dev spare
            rule add from 172.16.0.96/28 table 100
            route add default table 100 nexthop via 172.17.0.2 nexthop via {self.tenant_address}
            link set spare down""")
        self.create_slice(self.floating_port)
        self.move_lan()
        self.assertIn("172.16.0.100", self.standby.run_command("ip address"))

    def test_a_move_verifies_the_next_hop_of_a_rule_before_that_for_the_floating_address(self):
        self.standby.configure_network(f"""
            rule add priority 1 to {self.tenant_address} table 101
            route add default via 172.16.0.250 table 101
            rule add priority 2 from 172.16.0.96/28 table 100
            route add default dev underlay table 100""")
        self.create_slice(self.floating_port)
        self.check_move_fails("gw2 does not reach the next hop")

    def test_a_standby_never_has_the_floating_address_while_it_probes(self):
        """Its machine would take the packets that it routes to the active gateway."""
        self.standby.configure_network("""
            rule add from 172.16.0.96/28 table 100
            route add 172.16.0.0/24 via 172.16.0.250 table 100
            route add default dev underlay table 100""")
        self.start_process(self.standby, "monitor", "ip", "monitor", "address")
        self.create_slice(self.floating_port)
        lab.wait_until(lambda: self.standby.run_command("ip neighbor show 172.16.0.250"), "probe")
        self.assertNotIn("172.16.0.100", (self.directory / "monitor.log").read_text())

    def test_a_stream_moves_only_to_a_tcp_connection_that_answers(self):
        self.create_slice({"stream": {"listen": "0.0.0.0:7000", "peers": [self.tenant_address]}})
        self.start_process(self.tenant, "client", sys.executable, "-c", STREAM_CLIENT,
                           *map(self.get_underlay_address, self.gateways.values()))
        lab.wait_until(lambda: self.tenant.run_command("ss -Htn").count("ESTAB") == 2, "client")
        self.set_standby_connected(False)
        self.check_move_fails("not connected to gateway gw2")
        self.set_standby_connected(True)
        self.move_lan()


if __name__ == "__main__":
    run_tests()
