"""curl, iperf3 and ping over TAP and VXLAN, through moves and the loss of a primary."""

import collections
import concurrent.futures
import filecmp
import time

import capture
import namespace_lab as lab
from namespace_test_base import CURL, FIREWALL, NAT, NamespaceTest, run_tests

MOVE_COUNT = 100
# A uniform hash sends this many connections to one of two backends with a probability of 2e-9.
MIN_CONNECTION_COUNT = 30
BACKENDS = {4: ["192.0.2.11", "192.0.2.12"], 6: ["fd00:2::11", "fd00:2::12"]}
SERVICE_ADDRESSES = {4: "198.51.100.80", 6: "fd00:3::80"}
SERVICE_URLS = {4: "http://198.51.100.80", 6: "http://[fd00:3::80]"}
# The client's address as the server sees it.
CLIENT_ADDRESSES = {4: "192.0.2.65", 6: "fd00:1::2"}


def make_load_balancer(version):
    return {"load_balancer": {"backend_port": "outside", "services": [{
        "name": "web", "protocol": "tcp", "address": SERVICE_ADDRESSES[version], "port": 80,
        "backends": [{"address": address} for address in BACKENDS[version]]}]}}


class Tenant:
    """One slice with long-running traffic and a capture at each end."""

    def __init__(self, test, kind, version):
        self.test, self.version, self.name = test, version, f"{kind}{version}"
        functions = [FIREWALL, *([NAT] if version == 4 else []), make_load_balancer(version)]
        self.client, server, self.spec = test.create_path(self.name, kind, functions)
        for port in (5201, 5202):
            test.start_process(server, f"{self.name}-iperf3-{port}",
                               f"iperf3 -s -B {BACKENDS[version][0]} -p {port}")
            server.wait_for_listener(port)
        self.captures = [capture.Capture(host, test.directory) for host in (self.client, server)]
        for host_capture in self.captures:
            test.addCleanup(host_capture.stop_capture)
        self.download_path = test.directory / f"{self.name}.received"
        self.connection_backends = []

    def start_traffic(self):
        test, version = self.test, self.version
        target = BACKENDS[version][0]
        self.download = test.start_process(
            self.client, f"{self.name}-curl", f"{CURL} {SERVICE_URLS[version]}/stream/{self.name}",
            "--output", str(self.download_path))
        self.processes = [self.download] + [
            test.start_process(self.client, f"{self.name}-{name}", command) for name, command in [
                ("tcp", f"iperf3 -c {target} -p 5201 -t 0 -b 5M -l 32K"),
                ("udp", f"iperf3 -c {target} -p 5202 -t 0 -u -b 1M -l 200"),
                ("ping", f"ping -n -q -i 0.01 {target}")]]

    def list_active_flows(self, start_time):
        """Returns the flows with at least 20 packets at the server since `start_time`."""
        counts = collections.Counter(packet.flow for packet in self.captures[1].read_packets()[1]
                                     if packet.time > start_time)
        return {flow for flow, count in counts.items() if count >= 20}

    def move_repeatedly(self):
        """Opens a new connection after each move. The last move ends on s1."""
        for index in range(1, MOVE_COUNT + 1):
            target = f"s{index * 3 % 5 + 1}"
            self.test.cluster.run_cli("move", self.name, "--to", target)
            self.check_new_connection()
            self.check_primary(target)

    def get_vswitch(self):
        return self.test.cluster.run_cli("get", "slice", self.name)["vswitches"][0]

    def check_primary(self, target):
        """Only an election, which raises the term, may have made the move's `target` a backup."""
        view = self.get_vswitch()
        self.test.assertIn(
            target, [view["primary"], *(view["backups"] if int(view["term"]) > 1 else [])], view)

    def check_new_connection(self):
        client_address, backend = self.client.run_command(
            f"{CURL} {SERVICE_URLS[self.version]}/addresses").split()
        self.test.assertEqual(client_address, CLIENT_ADDRESSES[self.version])
        self.connection_backends.append(backend)

    def check_backends(self):
        while len(self.connection_backends) < MIN_CONNECTION_COUNT:
            self.check_new_connection()
        self.test.assertEqual(set(self.connection_backends), set(BACKENDS[self.version]))

    def wait_for_traffic(self):
        """Waits until the download, both iperf3 runs and ping make progress, and returns them."""
        start_time = time.time()

        def has_traffic():
            self.test.assertEqual([process.poll() for process in self.processes], [None] * 4,
                                  f"a client of {self.name} has exited")
            time.sleep(0.3)
            return len(self.list_active_flows(start_time)) == 4

        lab.wait_until(has_traffic, f"traffic on four flows of {self.name}")
        return self.list_active_flows(start_time)


class CaptureTest(NamespaceTest):
    def check_tenant(self, tenant, end_time):
        self.assertEqual(tenant.download.wait(lab.TIMEOUT_S), 0)
        self.assertTrue(filecmp.cmp(tenant.download_path, self.directory / tenant.name, False))
        tenant.check_backends()
        for host_capture in tenant.captures:
            host_capture.stop_capture()
        client, server = (host_capture.read_packets() for host_capture in tenant.captures)
        for sent, received in ((client[0], server[1]), (server[0], client[1])):
            self.assertEqual(capture.list_resets(sent, received, end_time), [])
            self.assertEqual(capture.find_differences(sent, received, end_time), [])
        self.check_comparison_detects_faults(client[0], server[1], end_time)
        print(f"{tenant.name}: {tenant.download_path.stat().st_size} bytes downloaded, "
              f"{len(client[0]) + len(server[0])} packets sent")

    def check_comparison_detects_faults(self, sent, received, end_time):
        """Loses, duplicates and reorders one packet of each protocol in a copy of the capture."""
        for protocol in ("tcp", "udp", "echo"):
            candidates = [
                packet for packet in received
                if packet.flow[0] == protocol and packet.time < end_time
                and (protocol != "tcp" or packet.fields.end - packet.fields.sequence > 500)]
            flow = candidates[len(candidates) // 2].flow
            expected = [packet for packet in sent if packet.flow == flow]
            packets = [packet for packet in received if packet.flow == flow]
            index = packets.index(candidates[len(candidates) // 2])
            before, (first, second), after = (
                packets[:index], packets[index:index + 2], packets[index + 2:])
            for fault in ([second], [first, first, second], [second, first]):
                self.assertEqual(
                    len(capture.find_differences(expected, before + fault + after, end_time)), 1)


class RealTrafficTest(CaptureTest):
    def test_connections_survive_moves_and_the_loss_of_the_primary(self):
        tenants = [Tenant(self, kind, version) for kind in ("tap", "vxlan") for version in (4, 6)]
        for tenant in tenants:
            tenant.start_traffic()
        with concurrent.futures.ThreadPoolExecutor(len(tenants)) as pool:
            flows = list(pool.map(Tenant.wait_for_traffic, tenants))
            list(pool.map(Tenant.move_repeatedly, tenants))
            # Links are ordered, so this also waits for every packet sent during the moves.
            self.assertEqual(list(pool.map(Tenant.wait_for_traffic, tenants)), flows)
            # After a wrong suspicion, the planned primary returns by itself.
            lab.wait_until(lambda: all(self.get_primary(tenant) == "s1" for tenant in tenants),
                           "s1 as every primary")
            self.cluster.kill_switch("s1")
            lab.wait_until(lambda: all(self.get_primary(tenant) != "s1" for tenant in tenants),
                           "failover")
            failover_end_time = time.time()
            self.assertEqual(list(pool.map(Tenant.wait_for_traffic, tenants)), flows)
        (self.directory / "stop").touch()
        for tenant in tenants:
            with self.subTest(tenant.name):
                self.check_tenant(tenant, failover_end_time)

    def get_primary(self, tenant):
        return tenant.get_vswitch()["primary"]


if __name__ == "__main__":
    run_tests()
