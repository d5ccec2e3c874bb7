"""A VNI gets no new tenant while frames of the former one wait in a gateway's kernel."""

import json
import signal
import socket
import sys

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests

# Prints the payload of each VXLAN packet's frame.
RECEIVER = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("", 4789))
while True:
    print(receiver.recv(2000)[22:].decode(), flush=True)
"""
# Blocks on its send buffer, so a slow qdisc is never empty. Takes an address and a priority.
BULK_SENDER = """
import socket, sys
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, int(sys.argv[2]))
for _ in range(20000):
    sender.sendto(bytes(1000), (sys.argv[1], 9))
"""


class VniReleaseTest(tenant_path_test.TenantPathBase):
    def setUp(self):
        super().setUp()
        self.gateway = self.gateways["gw1"]
        self.start_process(self.tenant, "receiver", sys.executable, "-c", RECEIVER)
        self.tenant.wait_for_listener(4789)
        self.apply_slice("red", 100, "--wait")

    def apply_slice(self, name, vni, *options, gateway="gw1"):
        self.cluster.run_cli("apply", *options, "-f", "-", input_text=json.dumps({
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": gateway,
                 "vxlan": {"vni": vni, "remote": self.tenant_address}},
                {"name": "wan", "gateway": "gw2", "stream": {"listen": f"unix:/run/{name}"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"},
                      {"from": "edge.outside", "to": "wan"}]}))

    def send_frames_until(self, name, condition):
        frame = bytes.fromhex("020000000001" "020000000002" "88b5") + name.encode().ljust(1000)
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(f"/run/{name}")
            lab.wait_until(lambda: client.sendall(len(frame).to_bytes(4, "big") + frame)
                           or condition(), f"frames of {name}")

    def list_received_names(self):
        return (self.directory / "receiver.log").read_text().split()

    def read_backlog(self):
        return json.loads(self.gateway.run_command(
            "tc -json -statistics qdisc show dev underlay"))[0]["backlog"]

    def fill_neighbor_queue(self):
        self.tenant.configure_network("link set underlay arp off")
        self.gateway.run_command("sysctl net.ipv4.neigh.underlay.mcast_solicit=600")
        self.send_frames_until("red", lambda: "INCOMPLETE" in self.gateway.run_command(
            f"ip neighbor show {self.tenant_address}"))

    def is_successor_accepted(self, vni=100, holder="red"):
        try:
            self.cluster.run_cli("release", holder)
            self.apply_slice("blue", vni, "--wait")
        except RuntimeError as error:
            self.assertIn("has not confirmed", str(error))
            return False
        return True

    def check_release_waits_for(self, host, command):
        lab.wait_until(lambda: self.cluster.count_connected_switches() == 5, "connected switches")
        self.assertFalse(self.is_successor_accepted())
        host.run_command(command)
        lab.wait_until(self.is_successor_accepted, "release")
        self.send_frames_until("blue", lambda: "blue" in self.list_received_names())

    def test_a_new_connection_to_the_controller_confirms_no_release(self):
        self.fill_neighbor_queue()
        self.apply_slice("red", 101, "--wait")
        self.restart_daemon("c1")
        self.check_release_waits_for(self.tenant, "ip link set underlay arp on")

    def test_the_release_waits_for_the_neighbor_queue_of_a_crashed_process(self):
        self.fill_neighbor_queue()
        self.cluster.run_cli("delete", "slice", "red")
        log_path = self.directory / "gw1.log"
        log_path.write_text("")
        self.restart_daemon("gw1")
        lab.wait_until(lambda: "connected to controller" in log_path.read_text(), "restart")
        lab.restart_gateway(self.processes["gw1"].pid, log_path)
        self.check_release_waits_for(self.tenant, "ip link set underlay arp on")

    def test_the_release_waits_for_the_qdisc_backlog_of_a_crashed_process(self):
        self.gateway.run_command("tc qdisc add dev underlay root tbf rate 64bit burst 2k limit 9k")
        self.send_frames_until("red", lambda: self.read_backlog() > 4000)
        self.restart_daemon("gw1")
        self.cluster.run_cli("delete", "slice", "red")
        self.check_release_waits_for(self.gateway, "tc qdisc del dev underlay root")

    def test_the_release_does_not_wait_for_a_qdisc_that_is_never_empty(self):
        self.gateway.run_command("tc qdisc add dev underlay root tbf rate 80kbit burst 2k limit 1m")
        self.start_process(self.gateway, "bulk", sys.executable, "-c", BULK_SENDER,
                           self.tenant_address, "0")
        lab.wait_until(lambda: self.read_backlog() > 20000, "backlog")
        self.restart_daemon("gw1")
        self.cluster.run_cli("delete", "slice", "red")
        lab.wait_until(self.is_successor_accepted, "release")

    def test_the_release_waits_for_a_starved_band_of_a_busy_qdisc(self):
        self.gateway.run_command(
            "tc qdisc add dev underlay root handle 1: tbf rate 64bit burst 2k limit 1m")
        self.gateway.run_command("tc qdisc add dev underlay parent 1:1 pfifo_fast")
        self.send_frames_until("red", lambda: self.read_backlog() > 4000)
        self.start_process(self.gateway, "bulk", sys.executable, "-c", BULK_SENDER,
                           self.tenant_address, "6")
        lab.wait_until(lambda: self.read_backlog() > 40000, "backlog")
        self.gateway.run_command(
            "tc qdisc change dev underlay root tbf rate 160kbit burst 2k limit 1m")
        self.restart_daemon("gw1")
        self.cluster.run_cli("delete", "slice", "red")
        # Each attempt waits 3 s, and the qdisc sends its backlog's size in 5 s.
        for _ in range(3):
            self.assertFalse(self.is_successor_accepted())
        self.check_release_waits_for(self.gateway, "tc qdisc del dev underlay root")

    def test_the_release_waits_until_a_fair_queue_is_empty(self):
        self.gateway.run_command(
            "tc qdisc add dev underlay root handle 1: tbf rate 800kbit burst 2k limit 1m")
        try:
            self.gateway.run_command("tc qdisc add dev underlay parent 1:1 fq_codel target 60s")
        except RuntimeError:
            self.skipTest("the kernel has no fq_codel")
        sender = BULK_SENDER.replace(
            "for _", "sender.setsockopt(1, socket.SO_SNDBUF, 16000)\nfor _")
        self.start_process(self.gateway, "bulk", sys.executable, "-c", sender,
                           self.tenant_address, "0")
        lab.wait_until(lambda: self.read_backlog() > 4000, "backlog")
        self.restart_daemon("gw1")
        self.cluster.run_cli("delete", "slice", "red")
        for _ in range(3):
            self.assertFalse(self.is_successor_accepted())
        self.check_release_waits_for(self.gateway, "tc qdisc del dev underlay root")

    def test_a_busy_qdisc_delays_no_release_of_a_slice_that_is_newer_than_the_process(self):
        self.gateway.run_command(
            "tc qdisc add dev underlay root handle 1: tbf rate 80kbit burst 2k limit 1m")
        self.gateway.run_command("tc qdisc add dev underlay parent 1:1 pfifo_fast")
        self.start_process(self.gateway, "bulk", sys.executable, "-c", BULK_SENDER,
                           self.tenant_address, "0")
        lab.wait_until(lambda: self.read_backlog() > 20000, "backlog")
        self.restart_daemon("gw1")
        # Waits for the new process.
        self.apply_slice("green", 101, "--wait")
        self.apply_slice("yellow", 102, "--wait")
        self.cluster.run_cli("delete", "slice", "yellow")
        lab.wait_until(lambda: self.is_successor_accepted(102, "yellow"), "release")

    def test_a_second_process_on_the_machine_does_not_confirm_for_a_paused_one(self):
        paused = self.processes["gw1"]
        self.send_frames_until("red", self.list_received_names)
        paused.send_signal(signal.SIGSTOP)
        # Frames for gw1 wait in its tunnel socket.
        frame_numbers = iter(range(20))
        self.send_frames_until("red", lambda: next(frame_numbers) == 19)
        self.start_command("same-port", paused.args)
        self.assertNotEqual(self.processes["same-port"].wait(lab.TIMEOUT_S), 0)
        self.start_command("gw1", [str(word).replace(":7400", ":7401") for word in paused.args])
        lab.wait_until(lambda: "switch gw1 restarted" in (self.directory / "c1.log").read_text(),
                       "registration")
        self.cluster.run_cli("delete", "slice", "red")
        with self.assertRaisesRegex(RuntimeError, "gw1 was replaced.*`zinnia release --force red`"):
            self.cluster.run_cli("release", "red")
        paused.kill()
        paused.wait()
        self.cluster.run_cli("release", "--force", "red")
        self.apply_slice("blue", 100, "--wait")
        self.send_frames_until("blue", lambda: "blue" in self.list_received_names())

    def test_the_vni_of_a_deleted_gateway_stays_reserved_until_a_forced_release(self):
        self.fill_neighbor_queue()
        self.processes["gw1"].kill()
        self.cluster.run_cli("delete", "slice", "red")
        lab.wait_until(lambda: self.cluster.count_connected_switches() == 4, "disconnection")
        self.cluster.run_cli("delete", "switch", "gw1")
        with self.assertRaisesRegex(RuntimeError, "`zinnia release red`"):
            self.apply_slice("blue", 100, gateway="gw2")
        with self.assertRaisesRegex(RuntimeError, "`zinnia release --force red`"):
            self.cluster.run_cli("release", "red")
        reservations = self.cluster.run_cli("get", "reservations")["reservations"]
        self.assertEqual({view["gateway"]: view["blocker"] for view in reservations},
                         {"gw1": "the gateway was deleted", "gw2": ""})
        self.tenant.configure_network("link set underlay arp on")
        lab.wait_until(lambda: "red" in self.list_received_names(), "the machine's frames")
        self.cluster.run_cli("release", "--force", "red")
        self.apply_slice("blue", 100, "--wait", gateway="gw2")
        self.send_frames_until("blue", lambda: "blue" in self.list_received_names())
        names = self.list_received_names()
        self.assertNotIn("red", names[names.index("blue"):])


if __name__ == "__main__":
    run_tests()
