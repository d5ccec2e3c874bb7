"""A gateway without CAP_NET_ADMIN notices that a TCP client with a closed window has failed."""

import os
import re
import select
import socket
import unittest

import floating_test_base
import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests

RECORD = bytes.fromhex("000003e8" "020000000001" "020000000002" "88b5").ljust(1004)
IP_MINTTL = 21


@unittest.skipUnless(os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms"), "needs Linux 6.15")
class UnprivilegedStreamTest(tenant_path_test.TenantPathBase):
    def connect_client(self):
        client = self.enterContext(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((f"172.30.0.{10 + self.gateways['gw1'].index}", 7000))
        return client

    def describe_connections(self):
        return self.gateways["gw1"].run_command("ss -Htoi state established sport = 7000")

    def test_a_client_replaces_one_that_failed_with_a_closed_window(self):
        arguments = self.processes["gw1"].args
        index = len(self.gateways["gw1"].prefix)
        arguments[index:index] = ["setpriv", "--bounding-set=-net_admin", "--inh-caps=-net_admin"]
        self.restart_daemon("gw1")
        lab.Cluster.apply_slice(self.cluster, {
            "name": "acme",
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {
                    "listen": "0.0.0.0:7000", "peers": [floating_test_base.FABRIC_ADDRESS]}},
                {"name": "wan", "gateway": "gw2", "stream": {"listen": "unix:/run/wan"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        first_client = self.connect_client()
        sender = self.enterContext(socket.socket(socket.AF_UNIX))
        sender.connect("/run/wan")
        sender.sendall(2000 * RECORD)
        # By default, the next three window probes then take 180 s.
        lab.wait_until(lambda: re.search(r"backoff:([7-9]|\d\d)", self.describe_connections()),
                       "seventh window probe")
        # The socket now discards every segment, as a crashed machine would.
        first_client.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)

        def is_backing_off():
            """The connection must outlast a long partition, and resume soon after a short one."""
            description = self.describe_connections()
            self.assertNotRegex(description, r"persist,(\d+min|\d\dsec)[^,]*,[0-5]\)")
            return re.search(r"persist,[2-9][.s][^,]*,[3-9]\)", description)

        lab.wait_until(is_backing_off, "unanswered window probes")
        successor = self.connect_client()
        lab.wait_until(lambda: sender.sendall(RECORD) or select.select([successor], [], [], 0)[0],
                       "output")
        self.assertEqual(successor.recv(len(RECORD), socket.MSG_WAITALL), RECORD)


if __name__ == "__main__":
    run_tests()
