"""The firewall's window check admits everything that Linux TCP sends."""

import json
import sys

from namespace_test_base import FIREWALL, NamespaceTest, run_tests

# Stalls with a full receive buffer, then stays idle, so that the client sends probes of both kinds.
SERVER = """
import socket, time
connection, _ = socket.create_server(("", 7000)).accept()
time.sleep(2)
connection.sendall(b"%d" % len(connection.makefile("rb").read(32 << 20)))
time.sleep(3)
"""
CLIENT = """
import socket
connection = socket.create_connection(("192.0.2.11", 7000))
connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
connection.sendall(bytes(32 << 20))
print(connection.makefile().read())
"""


class FirewallWindowTest(NamespaceTest):
    def run_transfers(self, name, functions, size):
        client, server, _ = self.create_path(name, "tap", functions)
        for port, target in enumerate(["192.0.2.11", "fd00:2::11 --reverse"], 5201):
            self.start_process(server, f"{name}-{port}", f"iperf3 -s -p {port}")
            server.wait_for_listener(port)
            result = json.loads(client.run_command(f"iperf3 -J -p {port} -n {size} -c {target}"))
            print(name, target, result["end"]["sum_sent"])
        return client, server

    def check_counters(self, name, host, *expected_counters):
        """Checks the firewall's drops, and that the kernel of `host` reached the expected cases."""
        statistics = self.cluster.run_cli("describe", "slice", name)["statistics"]
        self.assertFalse({"out_of_window", "invalid_tcp", "no_state"} & statistics["drops"].keys(),
                         statistics["drops"])
        names, values = host.run_command("cat /proc/net/netstat").splitlines()[:2]
        counters = dict(zip(names.split(), values.split()))
        for counter in expected_counters:
            self.assertGreater(int(counters[counter]), 0, counter)

    def test_bulk_transfers_zero_windows_and_keepalives(self):
        client, server = self.run_transfers("bulk", [FIREWALL], "1G")
        self.start_process(server, "bulk-stall", sys.executable, "-c", SERVER)
        server.wait_for_listener(7000)
        self.assertEqual(int(client.run_command(sys.executable, "-c", CLIENT)), 32 << 20)
        self.check_counters("bulk", client, "TCPKeepAlive", "TCPWinProbe")

    def test_retransmissions_after_losses_on_both_sides(self):
        def make_policer(name, rate):
            limit = {"packets_per_s": rate, "burst_packets": 100}
            return {"name": name, "policer": {"from_inside": limit, "from_outside": limit}}

        client, _ = self.run_transfers(
            "lossy", [make_policer("first", 6000), FIREWALL, make_policer("second", 4000)], "16M")
        statistics = self.cluster.run_cli("describe", "slice", "lossy")["statistics"]
        self.assertIn("policer", statistics["drops"])
        self.check_counters("lossy", client, "TCPSackRecovery")


if __name__ == "__main__":
    run_tests()
