"""UDP flows of numbered datagrams. Each has a source address of its own, and so its own lanes."""

import itertools
import sys

import namespace_lab as lab

FLOW_COUNT = 64
FIRST_PORT = 20000
# Arguments: the receiver's address, and the seconds between datagrams.
SENDER = f"""
import socket, sys, time
senders = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range({FLOW_COUNT})]
for flow, sender in enumerate(senders):
    sender.bind((f"10.0.0.{{128 + flow}}", {FIRST_PORT} + flow))
for number in range(50_000):
    for flow, sender in enumerate(senders):
        sender.sendto(b"%d %d" % (flow, number), (sys.argv[1], 9000))
        time.sleep(float(sys.argv[2]))
"""
# Option 33 is SO_RCVBUFFORCE.
RECEIVER = """
import contextlib, socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
with contextlib.suppress(PermissionError):
    receiver.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
receiver.bind(("", 9000))
while True:
    print(receiver.recv(100).decode(), flush=True)
"""


class NumberedFlows:
    def __init__(self, test, name, client, server, server_address, interval_s=0.0003):
        self.log_path = test.directory / f"{name}-flows.log"
        self.hosts = (client, server)
        client.configure_network("\n".join(f"address add 10.0.0.{128 + flow}/24 dev eth0"
                                           for flow in range(FLOW_COUNT)))
        test.start_process(server, f"{name}-flows", sys.executable, "-c", RECEIVER)
        server.wait_for_listener(9000)
        test.start_process(client, f"{name}-sender", sys.executable, "-c", SENDER, server_address,
                           str(interval_s))

    def read_numbers(self):
        """Returns the received numbers of each flow."""
        numbers = [[] for _ in range(FLOW_COUNT)]
        for line in self.log_path.read_text().split("\n")[:-1]:
            flow, number = map(int, line.split())
            numbers[flow].append(number)
        return numbers

    def wait_for_progress(self):
        """Waits until every flow is 10 datagrams ahead of where the fastest one is now."""
        expected = max(itertools.chain([0], *self.read_numbers())) + 10
        lab.wait_until(lambda: all(numbers[-1:] >= [expected] for numbers in self.read_numbers()),
                       f"datagram {expected} of every flow in {self.log_path}")

    def find_gaps(self):
        """Returns, for each flow that has lost datagrams, the numbers around its gaps."""
        return self.find_pairs(lambda first, second: second > first + 1)

    def find_inversions(self):
        """Returns the same for duplicated and reordered datagrams."""
        return self.find_pairs(lambda first, second: second <= first)

    def find_pairs(self, is_fault):
        return {flow: pairs for flow, numbers in enumerate(self.read_numbers()) if (pairs := [
            pair for pair in itertools.pairwise([-1, *numbers]) if is_fault(*pair)])}
