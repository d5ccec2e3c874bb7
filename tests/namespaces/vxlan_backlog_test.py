"""A VXLAN attachment's output waits for the queues of the gateway's machine."""

import sys

import namespace_lab as lab
from namespace_test_base import FIREWALL, NamespaceTest, run_tests

DATAGRAM_COUNT = 1500
# Prints the number in each datagram. Option 33 is SO_RCVBUFFORCE.
RECEIVER = """
import contextlib, socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
with contextlib.suppress(PermissionError):
    receiver.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
receiver.bind(("192.0.2.11", 9000))
while True:
    print(int(receiver.recv(2000)), flush=True)
"""
# Arguments: the number of datagrams and their size.
SENDER = """
import socket, sys
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for number in range(int(sys.argv[1])):
    sender.sendto(b"%*d" % (int(sys.argv[2]), number), ("192.0.2.11", 9000))
"""
PING = f"ping -c 1 -w {lab.TIMEOUT_S // 2} -i 0.1 192.0.2.11"


class VxlanBacklogTest(NamespaceTest):
    def start_receiver(self, name):
        self.client, self.server, _ = self.create_path(name, "vxlan", [FIREWALL])
        self.log_path = self.directory / f"{name}.log"
        self.start_process(self.server, name, sys.executable, "-c", RECEIVER)
        self.server.wait_for_listener(9000)
        self.client.run_command(PING)

    def send_datagrams(self, count, size):
        self.client.run_command(sys.executable, "-c", SENDER, str(count), str(size))
        # The echo request follows the datagrams through every queue.
        self.client.run_command(PING)

    def test_a_backlog_passes_a_short_qdisc_in_order(self):
        self.start_receiver("qdisc")
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 4k limit 20k".split())
        former_count = self.server.read_received_count()
        self.send_datagrams(DATAGRAM_COUNT, 1000)
        self.assertGreater(self.server.read_received_count() - former_count, DATAGRAM_COUNT)
        lab.wait_until(lambda: self.log_path.read_text().count("\n") >= DATAGRAM_COUNT, "output")
        self.assertEqual(list(map(int, self.log_path.read_text().split())),
                         list(range(DATAGRAM_COUNT)))

    def test_frames_that_the_device_always_refuses_are_counted_and_block_no_others(self):
        self.start_receiver("refused")
        lab.run_command(f"tc qdisc add dev veth{self.server.index} root "
                        "tbf rate 20mbit burst 1k limit 20k".split())
        self.send_datagrams(50, 1300)

        def count_drops():
            statistics = self.cluster.run_cli("describe", "slice", "refused")["statistics"]
            return int(statistics["drops"].get("attachment_down", 0))

        lab.wait_until(lambda: count_drops() >= 50, "count of the refused frames")


if __name__ == "__main__":
    run_tests()
