"""A VXLAN attachment's output waits for the queues of the gateway's machine."""

import itertools
import json
import os
import subprocess
import sys
import time

import namespace_lab as lab
from namespace_test_base import FIREWALL, NamespaceTest, run_tests

DATAGRAM_COUNT = 1500
OVERSIZED_COUNT = 20
RESOLUTION_COUNT = 200
# A drop is hidden mostly while the gateway repeats a frame, which it does once per WAIT_BACKOFF_S.
MAX_ROUND_COUNT = 30
MIN_WINDOW_SIZE = 96 * 1024
# kProgressTimeout and kWaitBackoff of VxlanSender.
PROGRESS_TIMEOUT_S = 0.3
WAIT_BACKOFF_S = 10
# Switches report their counters once per second.
REPORT_DELAY_S = 3
# Prints the number in each datagram. Option 33 is SO_RCVBUFFORCE.
RECEIVER = """
import contextlib, socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
with contextlib.suppress(PermissionError):
    receiver.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
receiver.bind(("192.0.2.11", 9000))
while True:
    print(int(receiver.recv(2000)), flush=True)
"""
# Arguments: the number of datagrams and their size. Prints the monotonic time of its start.
SENDER = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print(time.monotonic())
for number in range(int(sys.argv[1])):
    sender.sendto(b"%*d" % (int(sys.argv[2]), number), ("192.0.2.11", 9000))
"""
# Sends to the address in its first argument for as many seconds as the second says. Its rate is
# up to 50 Mbit/s, and a full send buffer blocks it.
BULK_SENDER = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    for _ in range(50):
        sender.sendto(b"%1250d" % 0, (sys.argv[1], 9000))
    time.sleep(0.01)
"""
# Sends datagrams of 1,400 bytes to the address in its first argument, without a pause, for as many
# seconds as the second says. SIGTERM ends it, and it then prints the number of datagrams.
OVERSIZED_SENDER = """
import signal, socket, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
sent_count = 0
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline and not signal.sigpending():
    sender.sendto(bytes(1400), (sys.argv[1], 9000))
    sent_count += 1
print(sent_count)
"""
# Sends datagrams of 1,400 bytes to the address in its argument for up to 3 s. Prints 1 once a send
# has succeeded, or else 0. Option 11 is IP_RECVERR, with which a qdisc's drop fails the send.
HIDDEN_DROP_PROBE = """
import contextlib, socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.IPPROTO_IP, 11, 1)
deadline = time.monotonic() + 3
sent_size = 0
while not sent_size and time.monotonic() < deadline:
    with contextlib.suppress(OSError):
        sent_size = sender.sendto(bytes(1400), (sys.argv[1], 9000))
print(int(sent_size > 0))
"""
# Sends numbered datagrams to the address in its first argument, in bursts of 10, for as many
# seconds as the second says.
PACED_SENDER = """
import socket, sys, time
sent_count = 0
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    for _ in range(10):
        sender.sendto(b"%d" % sent_count, (sys.argv[1], 9000))
        sent_count += 1
    time.sleep(0.0002)
"""
PING = f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 192.0.2.11"


class VxlanBacklogTest(NamespaceTest):
    def start_receiver(self, name):
        self.client, self.server, spec = self.create_path(name, "vxlan", [FIREWALL])
        # Flow queues would let the echo request of send_datagrams() overtake the datagrams.
        for attachment in spec["attachments"]:
            attachment["queue_delay_ms"] = 0
        self.cluster.apply_slice(spec)
        self.log_path = self.directory / f"{name}.log"
        self.start_process(self.server, name, sys.executable, "-c", RECEIVER)
        self.server.wait_for_listener(9000)
        self.client.run_command(PING)

    def send_datagrams(self, count, size):
        self.client.run_command(sys.executable, "-c", SENDER, str(count), str(size))
        # The echo request follows the datagrams through every queue.
        self.client.run_command(PING)

    def disable_neighbor_discovery(self):
        """Leaves the gateway as the only sender on the veth to the server.

        The kernel sends its own packets from any CPU, which then also dequeues the gateway's.
        A veth delivers on the CPU that dequeues, so two CPUs can swap adjacent datagrams.
        A concurrent enqueue also hides the qdisc's refusal of a datagram (GW-70).
        """
        device, subnet = f"veth{self.server.index}", f"172.16.{self.server.index}"
        lab.run_command(["tee", f"/proc/sys/net/ipv6/conf/{device}/disable_ipv6"], "1")
        local_mac = lab.run_command(["ip", "-brief", "link", "show", device]).split()[2]
        remote_mac = self.server.run_command("ip -brief link show underlay").split()[2]
        lab.run_command(f"ip neighbor replace {subnet}.2 dev {device} lladdr {remote_mac}".split())
        self.server.run_command(f"ip neighbor replace {subnet}.1 dev underlay lladdr {local_mac}")

    def start_competitor(self, script):
        competitor = subprocess.Popen(
            [sys.executable, "-c", script, f"172.16.{self.server.index}.2", str(lab.TIMEOUT_S)],
            stdout=subprocess.PIPE)
        self.enterContext(competitor)
        self.addCleanup(competitor.kill)
        return competitor

    def count_gso_refusals(self):
        (log_path,) = self.directory.glob("**/gw2.log")
        return log_path.read_text().count("sending single VXLAN datagrams")

    def read_refused_count(self, slice_name):
        statistics = self.cluster.run_cli("describe", "slice", slice_name)["statistics"]
        return int(statistics["drops"].get("attachment_down", 0))

    def test_aggregates_are_sent_only_while_nothing_can_split_them(self):
        self.start_receiver("aggregates")
        self.disable_neighbor_discovery()
        device = f"veth{self.server.index}"
        for qdisc in json.loads(lab.run_command("tc -json qdisc show".split())):
            if qdisc["kind"] == "tbf":
                lab.run_command(f"tc qdisc del dev {qdisc['dev']} root".split())

        def read_send_count():
            return int(self.server.run_command("cat /sys/class/net/underlay/statistics/rx_packets"))

        def is_burst_aggregated():
            line_count, send_count = self.log_path.read_text().count("\n"), read_send_count()
            self.send_datagrams(DATAGRAM_COUNT, 1000)
            self.assertGreater(self.server.read_received_count(), line_count + DATAGRAM_COUNT)
            lab.wait_until(lambda: self.log_path.read_text().count("\n")
                           >= line_count + DATAGRAM_COUNT, "output")
            self.assertEqual(list(map(int, self.log_path.read_text().split()[line_count:])),
                             list(range(DATAGRAM_COUNT)))
            return read_send_count() - send_count < DATAGRAM_COUNT

        for change, reversal in (
                (f"tc qdisc add dev {device} root tbf rate 50mbit burst 4k limit 20k",
                 f"tc qdisc del dev {device} root"),
                (f"ethtool -K {device} tx-udp-segmentation off",
                 f"ethtool -K {device} tx-udp-segmentation on"),
                (f"ip link set {device} gso_max_segs 1", f"ip link set {device} gso_max_segs 64")):
            lab.wait_until(is_burst_aggregated, "aggregates")
            refusal_count = self.count_gso_refusals()
            lab.run_command(change.split())
            self.assertFalse(is_burst_aggregated())
            lab.wait_until(lambda: not is_burst_aggregated()
                           and self.count_gso_refusals() > refusal_count, f"log of `{change}`")
            lab.run_command(reversal.split())

    def test_a_backlog_passes_a_short_qdisc_in_order(self):
        self.start_receiver("qdisc")
        self.disable_neighbor_discovery()
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 4k limit 20k".split())
        former_count = self.server.read_received_count()
        self.send_datagrams(DATAGRAM_COUNT, 1000)
        self.assertGreater(self.server.read_received_count() - former_count, DATAGRAM_COUNT)
        lab.wait_until(lambda: self.log_path.read_text().count("\n") >= DATAGRAM_COUNT, "output")
        self.assertEqual(list(map(int, self.log_path.read_text().split())),
                         list(range(DATAGRAM_COUNT)))

    def test_output_waits_for_each_resolution_of_the_next_hop(self):
        self.start_receiver("resolution")
        self.server.run_command("ip link set underlay arp off")
        self.disable_neighbor_discovery()
        neighbor = f"172.16.{self.server.index}.2 dev veth{self.server.index}"
        remote_mac = self.server.run_command("ip -brief link show underlay").split()[2]
        datagram_count = 400

        def send_during_resolution():
            """Returns False if the resolution took so long that output need not wait for it."""
            line_count = self.log_path.read_text().count("\n")
            lab.run_command(f"ip neighbor del {neighbor}".split())
            start_time = float(self.client.run_command(sys.executable, "-c", SENDER,
                                                       str(datagram_count), "1300"))
            time.sleep(0.03)
            lab.run_command(f"ip neighbor replace {neighbor} lladdr {remote_mac}".split())
            if time.monotonic() - start_time >= PROGRESS_TIMEOUT_S:
                time.sleep(WAIT_BACKOFF_S)
                return False
            lab.wait_until(lambda: self.log_path.read_text().count("\n")
                           >= line_count + datagram_count, "output")
            self.assertCountEqual(map(int, self.log_path.read_text().split()[line_count:]),
                                  range(datagram_count))
            return True

        # The first wait enlarges the window beyond the limit of the neighbor queue.
        for _ in range(2):
            lab.wait_until(send_during_resolution, "resolution within PROGRESS_TIMEOUT_S")

    def test_no_frame_overtakes_those_that_waited_for_the_next_hop(self):
        self.start_receiver("overtake")
        self.server.run_command("ip link set underlay arp off")
        self.disable_neighbor_discovery()
        # The CPU that resolves the neighbor sends its queue. With this, the veth keeps the order.
        lab.steer_received_packets(self.server.name, "underlay", self.host_cpus[0])
        neighbor = f"172.16.{self.server.index}.2 dev veth{self.server.index}"
        remote_mac = self.server.run_command("ip -brief link show underlay").split()[2]
        sender = self.start_process(self.client, "paced", sys.executable, "-c", PACED_SENDER,
                                    "192.0.2.11", str(lab.TIMEOUT_S))
        for _ in range(RESOLUTION_COUNT):
            size = self.log_path.stat().st_size
            lab.wait_until(lambda: self.log_path.stat().st_size > size, "output")
            lab.run_command(f"ip neighbor del {neighbor}".split())
            lab.run_command(f"ip neighbor replace {neighbor} lladdr {remote_mac}".split())
        sender.terminate()
        sender.wait()
        self.client.run_command(PING)
        numbers = list(map(int, self.log_path.read_text().split("\n")[:-1]))
        self.assertEqual([pair for pair in itertools.pairwise(numbers) if pair[0] >= pair[1]], [])

    def test_the_window_grows_behind_a_standing_queue_of_another_sender(self):
        self.start_receiver("standing")
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 4k limit 8m".split())
        self.start_competitor(BULK_SENDER)
        self.start_process(self.client, "bulk", sys.executable, "-c", BULK_SENDER, "192.0.2.11",
                           str(lab.TIMEOUT_S))
        owner = f"pid={self.cluster.find_switch_pid('gw2')},"

        def read_send_queue_size():
            lines = lab.run_command(["ss", "-Huanp"]).splitlines()
            return sum(int(line.split()[2]) for line in lines if owner in line)

        lab.wait_until(lambda: read_send_queue_size() > 3 * MIN_WINDOW_SIZE, "larger window")

    def test_frames_that_the_device_always_refuses_are_counted_and_block_no_others(self):
        self.start_receiver("refused")
        self.disable_neighbor_discovery()
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 1k limit 20k".split())
        self.send_datagrams(50, 1300)
        lab.wait_until(lambda: self.read_refused_count("refused") >= 50,
                       "count of the refused frames")

    def test_the_switch_counts_the_drops_that_a_concurrent_enqueue_hides(self):
        other_cpus = os.sched_getaffinity(0) - set(self.host_cpus) or self.host_cpus
        self.start_receiver("shared")
        self.disable_neighbor_discovery()
        # The competitor's datagrams exceed `burst`, so they take none of `limit` or `rate`.
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 1300 limit 20k".split())

        def read_qdisc_count():
            return json.loads(lab.run_command(
                f"tc -json -s qdisc show dev veth{self.server.index}".split()))[0]["drops"]

        def read_exported_count():
            view = self.cluster.run_cli("get", "switch", "gw2")
            return int(view["drops"].get("machine_qdisc", 0))

        # The qdiscs of earlier tests have dropped packets.
        time.sleep(REPORT_DELAY_S)
        former_count = read_exported_count() - read_qdisc_count()
        competitor = self.start_competitor(OVERSIZED_SENDER)
        os.sched_setaffinity(competitor.pid, other_cpus)
        lab.wait_until(read_qdisc_count, "first datagram of the competitor")
        # These exceed `burst` too, so the tenant loses frames in every run.
        self.send_datagrams(OVERSIZED_COUNT, 1300)
        self.send_datagrams(DATAGRAM_COUNT, 1000)
        competitor.terminate()
        competitor_count = int(competitor.communicate()[0])
        lab.wait_until(lambda: read_exported_count() - former_count == read_qdisc_count(),
                       "count of the qdisc's drops")
        numbers = self.log_path.read_text().split()
        self.assertEqual(len(numbers), len(set(numbers)), "duplicated frames")
        tenant_drop_count = read_exported_count() - former_count - competitor_count
        lab.wait_until(lambda: self.log_path.read_text().count("\n") + tenant_drop_count
                       >= DATAGRAM_COUNT + OVERSIZED_COUNT, "delivery or count of each frame")

    def test_known_bug_gw_70_a_concurrent_enqueue_hides_a_drop_from_the_slice(self):
        other_cpus = os.sched_getaffinity(0) - set(self.host_cpus) or self.host_cpus
        self.start_receiver("hidden")
        self.disable_neighbor_discovery()
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 1300 limit 20k".split())
        os.sched_setaffinity(self.start_competitor(OVERSIZED_SENDER).pid, other_cpus)
        if not int(lab.run_command([
                "taskset", "-c", str(self.host_cpus[0]), sys.executable, "-c", HIDDEN_DROP_PROBE,
                f"172.16.{self.server.index}.2"])):
            self.skipTest("this kernel has reported every drop to a plain socket")
        # The slice has already counted drops during its setup.
        time.sleep(REPORT_DELAY_S)
        former_count = self.read_refused_count("hidden")
        # The qdisc refuses each of these frames, so the slice must count them all.
        with self.assertRaises(AssertionError, msg="GW-70 no longer shows"):
            for round_count in range(1, MAX_ROUND_COUNT + 1):
                self.send_datagrams(OVERSIZED_COUNT, 1300)
                time.sleep(REPORT_DELAY_S)
                self.assertEqual(self.read_refused_count("hidden") - former_count,
                                 round_count * OVERSIZED_COUNT)


if __name__ == "__main__":
    run_tests()
