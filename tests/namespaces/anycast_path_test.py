"""A gateway of a group carries traffic only while it has a path and a lane for it."""

import copy
import json
import signal
import socket
import threading
import time

import anycast_test_base
import namespace_lab as lab
from namespace_test_base import run_tests

# More than the time in which a gateway that starts a lane announces its address.
OBSERVATION_TIME_S = 3
LOOPBACK_ADDRESS = "10.254.0.1"
COLLECTOR_CLIENT_ADDRESS = "10.254.0.2"


class AnycastPathTest(anycast_test_base.AnycastTest):
    gateway_names = ("gw1", "gw2")

    def setUp(self):
        super().setUp()
        self.start_routed_flows()

    def apply_slice(self, spec, gateway_names=gateway_names):
        super().apply_slice(spec, gateway_names)

    def copy_slice(self, name, vni_offset):
        spec = {**copy.deepcopy(self.specs["routed"]), "name": name}
        for attachment in spec["attachments"]:
            attachment["vxlan"]["vni"] += vni_offset
        return spec

    def add_filter(self, gateway_name, hook, condition):
        self.gateways[gateway_name].run_command(
            "nft", f"add table ip filter; add chain ip filter {hook} "
            f"{{ type filter hook {hook} priority 0; {condition} drop; }}")

    def configure_bgp(self, host, *commands):
        host.run_command(f"vtysh --vty_socket {self.directory}/{host.name}-frr", *(
            word for command in ("configure", "router bgp", *commands) for word in ("-c", command)))

    def check_lane_is_refused(self, cause):
        self.cluster.run_cli("uncordon", "gw2")
        time.sleep(OBSERVATION_TIME_S)
        self.check_flows_are_intact()
        lab.wait_until(lambda: cause in self.read_lanes("routed")["gw2"]["detail"], "report of gw2")
        self.wait_for_next_hops("gw1")

    def use_loopback_session(self):
        """Drains gw1, and gives its BGP session LOOPBACK_ADDRESS."""
        gateway = self.gateways["gw1"]
        underlay_address = self.get_underlay_address(gateway)
        self.cluster.run_cli("drain", "gw1")
        gateway.configure_network(f"address add {LOOPBACK_ADDRESS}/32 dev lo")
        self.router.configure_network(f"route add {LOOPBACK_ADDRESS} via {underlay_address}")
        self.configure_bgp(self.router, f"no neighbor {underlay_address}", *(
            f"neighbor {LOOPBACK_ADDRESS} {setting}"
            for setting in ("remote-as external", "disable-connected-check", "timers connect 1")))
        self.configure_bgp(self.router, "address-family ipv4 unicast",
                           f"neighbor {LOOPBACK_ADDRESS} route-map uplink in", "exit", "exit",
                           "route-map uplink permit 10", f"set ip next-hop {underlay_address}")
        self.configure_bgp(gateway,
                           f"neighbor 172.16.{gateway.index}.1 update-source {LOOPBACK_ADDRESS}")
        lab.wait_until(lambda: LOOPBACK_ADDRESS in gateway.run_command("ss -tn state established"),
                       "BGP session")

    def uncordon_gateway(self):
        self.cluster.run_cli("uncordon", "gw1")
        self.wait_for_next_hops("gw1", "gw2")

    def connect_collector(self):
        """Connects a loopback address of gw1 to port 179 on the management network."""
        gateway = self.gateways["gw1"]
        gateway.configure_network(f"address add {COLLECTOR_CLIENT_ADDRESS}/32 dev lo")
        lab.run_command(
            f"ip route add {COLLECTOR_CLIENT_ADDRESS} via 172.30.0.{10 + gateway.index}".split())
        listener = self.enterContext(socket.create_server(("172.30.0.1", 179)))
        listener.settimeout(lab.TIMEOUT_S)
        process = gateway.start_process(
            self.directory / "collector.log", "python3 -c",
            "import socket; socket.create_connection(('172.30.0.1', 179), "
            f"source_address=('{COLLECTOR_CLIENT_ADDRESS}', 0)).recv(1)")
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        self.enterContext(listener.accept()[0])

    def check_default_route_ends_the_lane(self):
        """Also after restarts in place of gw1."""
        gateway = self.gateways["gw1"]
        gateway.configure_network("""
            route add default via 172.30.0.1
            route delete 172.16.0.0/12""")
        for _ in range(2):
            self.wait_for_next_hops("gw2")
            lab.wait_until(lambda: "no route" in self.read_lanes("routed")["gw1"]["detail"],
                           "report of gw1")
            self.wait_for_flows()
            lab.restart_gateway(self.processes["gw1"].pid, self.directory / "gw1.log")
            time.sleep(OBSERVATION_TIME_S)
        self.assertEqual(self.read_lanes("routed")["gw1"]["state"], "STATE_FAILED")

    def test_the_egress_leaves_a_gateway_without_its_uplink_and_returns(self):
        gateway = self.gateways["gw1"]
        for has_default_route in (False, True):
            if has_default_route:
                gateway.configure_network("route add default via 172.30.0.1")
            gateway.configure_network("link set underlay down")
            self.wait_for_next_hops("gw2")
            lab.wait_until(lambda: "no route" in self.read_lanes("routed")["gw1"]["detail"],
                           "report of gw1")
            self.wait_for_flows()
            gateway.configure_network(
                f"link set underlay up\nroute add 172.16.0.0/12 via 172.16.{gateway.index}.1")
            # The router's FRR 8.4 does not always use a next hop again after its carrier was lost.
            lab.wait_until(lambda: self.read_lanes("routed")["gw1"]["state"] == "STATE_ACTIVE",
                           "announcement of gw1")
            self.wait_for_flows()
        self.assertEqual(self.flows[0].find_inversions(), {})

    def test_a_default_route_does_not_replace_the_uplink_while_its_session_lasts(self):
        self.check_default_route_ends_the_lane()

    def test_a_collector_session_names_no_uplink_beside_a_direct_session(self):
        """GW-1062"""
        self.connect_collector()
        time.sleep(1)
        self.check_default_route_ends_the_lane()

    def test_known_bug_a_default_route_replaces_the_uplink_of_a_loopback_session(self):
        """GW-513"""
        self.use_loopback_session()
        self.uncordon_gateway()
        self.gateways["gw1"].configure_network("""
            route add default via 172.30.0.1
            route delete 172.16.0.0/12""")
        time.sleep(2 * OBSERVATION_TIME_S)
        lane_state = self.read_lanes("routed")["gw1"]["state"]
        with self.assertRaises(AssertionError, msg="GW-513 seems to be fixed"):
            self.assertEqual(lane_state, "STATE_FAILED")

    def test_a_refused_lane_waits_while_a_running_one_tests_its_firewall_again(self):
        """GW-1061"""
        self.cluster.run_cli("drain", "gw2")
        self.add_router_filter(self.gateways["gw2"])
        self.check_lane_is_refused("router returns no datagram")
        self.gateways["gw1"].configure_network("link set underlay mtu 9000")
        time.sleep(OBSERVATION_TIME_S)
        self.assertEqual(self.read_lanes("routed")["gw2"]["state"], "STATE_FAILED")
        self.check_flows_are_intact()

    def test_a_waiting_lane_tests_its_firewall_again(self):
        gateway = self.gateways["gw2"]
        self.cluster.run_cli("drain", "gw2")
        gateway.configure_network("link set underlay mtu 1400")
        self.check_lane_is_refused("MTU")
        self.add_filter("gw2", "input", "udp dport 4789 ip daddr "
                        + anycast_test_base.ANYCAST_ADDRESS)
        gateway.configure_network("link set underlay mtu 1500")
        self.check_lane_is_refused("firewall")

    def test_a_gateway_joins_only_once_its_mtu_and_its_firewall_pass_the_frames(self):
        gateway = self.gateways["gw2"]
        self.cluster.run_cli("drain", "gw2")
        gateway.configure_network("link set underlay mtu 1400")
        self.check_lane_is_refused("MTU")
        self.cluster.run_cli("drain", "gw2")
        gateway.configure_network("link set underlay mtu 1500")
        self.add_filter("gw2", "input", "udp dport 4789")
        self.check_lane_is_refused("firewall")
        gateway.run_command("nft flush ruleset")
        self.wait_for_next_hops("gw1", "gw2")
        self.check_flows_are_intact()

    def test_a_gateway_joins_only_once_its_router_passes_the_frames(self):
        port = f"veth{self.gateways['gw2'].index}"
        self.cluster.run_cli("drain", "gw2")
        self.add_router_filter(self.gateways["gw2"])
        self.check_lane_is_refused("router returns no datagram")
        self.cluster.run_cli("drain", "gw2")
        self.router.run_command("nft flush ruleset")
        self.router.configure_network(f"link set {port} mtu 1400")
        self.check_lane_is_refused("router returns no full-sized datagram")
        self.router.configure_network(f"link set {port} mtu 1500")
        self.wait_for_next_hops("gw1", "gw2")
        self.check_flows_are_intact()

    def test_the_only_gateway_whose_route_the_router_accepts_is_not_drained(self):
        commands = ("configure", "ip prefix-list none seq 5 deny any", "router bgp",
                    "address-family ipv4 unicast",
                    f"neighbor {self.get_underlay_address(self.gateways['gw2'])} "
                    "prefix-list none in")
        self.router.run_command(f"vtysh --vty_socket {self.directory}/{self.router.name}-frr",
                                *(word for command in commands for word in ("-c", command)))
        self.wait_for_next_hops("gw1")
        self.wait_for_flows()
        with self.assertRaisesRegex(RuntimeError, "no other gateway announces"):
            self.cluster.run_cli("drain", "gw1")
        self.check_flows_are_intact()

    def test_a_restart_in_place_ends_no_lane_with_the_same_defect(self):
        for gateway in self.gateways.values():
            gateway.configure_network("route delete 172.16.0.0/12")
        time.sleep(OBSERVATION_TIME_S)
        self.start_process(self.gateways["gw2"], "monitor", "ip monitor address dev zinnia-anycast")
        lab.restart_gateway(self.processes["gw1"].pid, self.directory / "gw1.log")
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn("Deleted", (self.directory / "monitor.log").read_text())

    def test_a_gateway_returns_after_changes_that_keep_its_path(self):
        gateway = self.gateways["gw2"]
        self.cluster.run_cli("drain", "gw2")
        # Drops the probes of all gateways, and no frame.
        self.router.run_command(
            "nft", "add table ip filter; add chain ip filter forward { type filter hook forward "
            f"priority 0; udp dport 4789 ip saddr != {anycast_test_base.ANYCAST_ADDRESS} "
            f"ip daddr != {anycast_test_base.ANYCAST_ADDRESS} drop; }}")
        gateway.configure_network(f"""
            link add bridge0 up type bridge
            link set underlay master bridge0
            address add {self.get_underlay_address(gateway)}/24 dev bridge0
            address flush dev underlay
            route replace 172.16.0.0/12 via 172.16.{gateway.index}.1 dev bridge0""")
        time.sleep(OBSERVATION_TIME_S)
        self.cluster.run_cli("uncordon", "gw2")
        lab.wait_until(lambda: self.read_lanes("routed")["gw2"]["state"] == "STATE_ACTIVE", "lane")

    def test_a_killed_gateway_loses_its_route_before_its_tap_devices(self):
        spec = self.copy_slice("local", 0)
        spec["attachments"] = [{"name": name, "gateway": "gw1", "tap": {"name": f"tap-{name}"}}
                               for name in ("lan", "wan")]
        self.cluster.run_cli("apply", "--wait", "-f", "-", input_text=json.dumps(spec))
        gateway = self.gateways["gw1"]
        self.start_process(gateway, "links", "ip -oneline monitor link")
        log_path = self.directory / "links.log"
        lab.wait_until(lambda: gateway.configure_network("link set lo alias probe")
                       or log_path.read_text(), "start of the monitor")
        self.processes["gw1"].kill()
        self.processes["gw1"].wait()
        lab.wait_until(lambda: log_path.read_text().count("Deleted") == 3, "deletions")
        self.assertRegex(log_path.read_text().partition("Deleted")[2], r"^ \d+: zinnia-anycast")

    def test_a_gateway_without_a_controller_withdraws_for_a_new_tenant(self):
        self.add_filter("gw1", "input", "tcp sport 7481")
        self.cluster.run_cli("apply", "-f", "-", input_text=json.dumps(self.copy_slice("new", 100)))
        self.wait_for_next_hops("gw2")
        self.gateways["gw1"].run_command("nft flush ruleset")
        self.wait_for_next_hops("gw1", "gw2")
        self.check_flows_are_intact()

    def test_a_new_tenant_does_not_make_an_idle_gateway_announce(self):
        self.apply_slice(self.copy_slice("other", 100))
        self.apply_slice(self.specs["routed"], ["gw2"])
        self.wait_for_next_hops("gw2")
        lab.wait_until(lambda: list(self.read_lanes("routed")) == ["gw2"], "removal of the lane")
        time.sleep(OBSERVATION_TIME_S)
        self.start_process(self.gateways["gw1"], "monitor", "ip monitor address dev zinnia-anycast")
        for number in range(2, 5):
            # gw1 starts the lanes first.
            self.processes["gw2"].send_signal(signal.SIGSTOP)
            threading.Timer(0.2, self.processes["gw2"].send_signal, [signal.SIGCONT]).start()
            self.apply_slice(self.copy_slice(f"new{number}", 100 * number))
            self.wait_for_flows()
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn(anycast_test_base.ANYCAST_ADDRESS,
                         (self.directory / "monitor.log").read_text())


if __name__ == "__main__":
    run_tests()
