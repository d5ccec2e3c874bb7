"""The fault of one gateway of a group disturbs only the flows that pass through it."""

import re
import signal

import anycast_test_base
import namespace_lab as lab
import thread_tracing
from namespace_test_base import run_tests
from numbered_flows import FIRST_PORT, FLOW_COUNT

# A source address in 10.0.0.0/24, any destination, a source port, and the destination port 9000.
SOURCE_PORT_PATTERN = re.compile(rb"\x0a\x00\x00.{5}(..)\x23\x28", re.DOTALL)


class AnycastFaultTest(anycast_test_base.AnycastTest):
    def setUp(self):
        super().setUp()
        self.start_routed_flows()
        self.start_bridged_flows()

    def capture_flows(self, gateway_name, flows):
        """Returns those of `flows` that enter or leave the fabric at the gateway."""
        vni_filter = " or ".join(f"udp[12:4] >> 8 = {host.index}" for host in flows.hosts)
        log_path = self.directory / "capture.log"
        capture_path = self.directory / "capture.pcap"
        process = self.start_process(self.gateways[gateway_name], "capture",
                                     "tcpdump -i underlay -s 8192 -U -Z root --immediate-mode -w",
                                     str(capture_path), vni_filter)

        def read_ports():
            # tcpdump would decode only the first frame of each aggregate that the gateway sends.
            return SOURCE_PORT_PATTERN.findall(capture_path.read_bytes())

        lab.wait_until(lambda: "listening on" in log_path.read_text(), "tcpdump start")
        flows.wait_for_progress()
        lab.wait_until(lambda: len(read_ports()) >= 10 * FLOW_COUNT, "capture")
        process.terminate()
        process.wait()
        return {int.from_bytes(port, "big") - FIRST_PORT for port in read_ports()}

    def check_fault(self, start_fault, end_fault):
        exposed_flows = [self.capture_flows("gw1", flows) for flows in self.flows]
        start_fault()
        self.wait_for_next_hops("gw2", "gw3")
        self.wait_for_flows()
        end_fault()
        self.wait_for_next_hops(*self.gateways)
        self.wait_for_flows()
        for flows, exposed in zip(self.flows, exposed_flows):
            self.assertTrue(0 < len(exposed) < FLOW_COUNT, exposed)
            self.assertEqual(flows.find_inversions(), {}, flows.log_path)
            gaps = flows.find_gaps()
            self.assertEqual({flow: gaps[flow] for flow in gaps.keys() - exposed}, {})
            print(f"{len(exposed)} flows passed gw1, and {len(gaps)} lost datagrams")

    def test_a_killed_gateway(self):
        self.check_fault(self.processes["gw1"].kill, lambda: self.restart_daemon("gw1"))

    def test_a_paused_gateway(self):
        self.check_fault(lambda: self.processes["gw1"].send_signal(signal.SIGSTOP),
                         lambda: self.processes["gw1"].send_signal(signal.SIGCONT))

    def test_a_gateway_that_pauses_at_the_entry_of_a_send(self):
        task = thread_tracing.find_packet_thread(self.processes["gw1"].pid)
        self.check_fault(lambda: thread_tracing.stop_before_vxlan_send(task),
                         lambda: thread_tracing.resume_thread(task))

    def test_a_gateway_that_pauses_with_unsent_frames(self):
        gateway = self.gateways["gw1"]

        def pause_with_backlog():
            gateway.run_command("tc qdisc add dev underlay root tbf rate 50kbit burst 2k limit 2k")
            lab.wait_until(lambda: "dropped 0," not in gateway.run_command(
                "tc -s qdisc show dev underlay"), "refusal by the qdisc")
            self.processes["gw1"].send_signal(signal.SIGSTOP)
            gateway.run_command("tc qdisc del dev underlay root")

        self.check_fault(pause_with_backlog,
                         lambda: self.processes["gw1"].send_signal(signal.SIGCONT))

    def test_a_gateway_that_reaches_only_its_router(self):
        command = ["ip", "link", "set", f"fabric{self.gateways['gw1'].index}"]
        self.check_fault(lambda: lab.run_command([*command, "nomaster"]),
                         lambda: lab.run_command([*command, "master", "fabric"]))

    def test_a_gateway_without_a_controller_is_drained_with_packet_loss(self):
        rule = f"to 172.30.0.{10 + self.gateways['gw1'].index} ipproto tcp blackhole".split()

        def drain_disconnected_gateway():
            lab.run_command(["ip", "rule", "add", *rule])
            self.gateways["gw1"].run_command("ip rule add ipproto tcp dport 7481 blackhole")
            lab.wait_until(lambda: self.cluster.count_connected_switches() == 5, "disconnection")
            self.cluster.run_cli("drain", "gw1", "--allow-packet-loss")

        def return_gateway():
            lab.run_command(["ip", "rule", "delete", *rule])
            self.gateways["gw1"].run_command("ip rule delete ipproto tcp dport 7481 blackhole")
            self.cluster.run_cli("uncordon", "gw1")

        self.check_fault(drain_disconnected_gateway, return_gateway)

    def test_a_paused_gateway_without_a_controller(self):
        self.processes["c1"].kill()
        self.test_a_paused_gateway()

    def test_the_last_gateway_with_a_bgp_session_is_not_drained(self):
        for name in ("gw2", "gw3"):
            self.router.run_command(
                f"vtysh --vty_socket {self.directory}/{self.router.name}-frr", "-c", "configure",
                "-c", "router bgp", "-c",
                f"neighbor {self.get_underlay_address(self.gateways[name])} shutdown")
            lab.wait_until(lambda: "BGP session" in self.read_lanes("routed")[name]["detail"],
                           f"report of {name}")
        with self.assertRaisesRegex(RuntimeError, "no other gateway announces"):
            self.cluster.run_cli("drain", "gw1")
        self.check_flows_are_intact()


if __name__ == "__main__":
    run_tests()
