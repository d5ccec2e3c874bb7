"""The VXLAN attachments of one gateway share a busy interface."""

import collections
import contextlib
import json
import re
import socket
import statistics
import struct
import threading

import namespace_lab as lab
from namespace_test_base import NamespaceTest, run_tests
from tenant_traffic import open_udp_socket, stop_receiver

FRAME_SIZE = 1400
RATE_BYTES_PER_S = 2_500_000
# CoDel drops from a queue that has stood for this time.
CODEL_INTERVAL_S = 0.1
AF42 = 36


def build_record(dscp=0, size=FRAME_SIZE):
    words = [0x4500 | dscp << 2, size - 14, 0, 0x4000, 0x40fd, 0, 0x0a00, 1, 0x0a00, 2]
    # The IPv4 header's checksum.
    words[5] = -sum(words) % 0xffff
    frame = bytes.fromhex("020000000001 020000000002 0800") + struct.pack("!10H", *words)
    return size.to_bytes(4, "big") + frame.ljust(size, b"\0")


class EgressWindowTest(NamespaceTest):
    def setUp(self):
        self.remote = lab.Host("tenant", self.host_cpus)
        index = self.remote.index
        self.port, self.bridge = f"port{index}", f"bridge{index}"
        self.subnet = f"172.16.{index}"
        lab.run_command(["ip", "-batch", "-"], f"""
            link add {self.bridge} up type bridge
            link add {self.port} up type veth peer name underlay netns {self.remote.name}""")
        self.remote.configure_network(
            f"address add {self.subnet}.2/24 dev underlay\nlink set underlay up")
        endpoint = self.enterContext(open_udp_socket(self.remote))
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        # Option 33 is SO_RCVBUFFORCE.
        with contextlib.suppress(PermissionError):
            endpoint.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
        endpoint.bind(("", 4789))
        # By VNI.
        self.received_counts = collections.Counter()

        def count_frames():
            while header := endpoint.recv(8):
                self.received_counts[int.from_bytes(header[4:7], "big")] += 1

        receiver = threading.Thread(target=count_frames)
        receiver.start()
        self.addCleanup(stop_receiver, receiver, endpoint)

    def shape_device(self, device, leaf):
        lab.run_command(f"ip address add {self.subnet}.1/24 dev {device}".split())
        lab.run_command(["tc", "-batch", "-"], f"""
            qdisc add dev {device} root handle 1: htb default 1
            class add dev {device} parent 1: classid 1:1 htb rate {RATE_BYTES_PER_S}bps quantum 1514
            qdisc add dev {device} parent 1:1 {leaf}""")

    def connect_tenant(self, vni, subnet=None):
        """Returns a stream client whose first frame has reached the remote endpoint."""
        name = f"tenant{self.remote.index}-{vni}"
        subnet = subnet or self.subnet
        self.cluster.apply_slice({
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {"listen": f"unix:/run/{name}"}},
                {"name": "wan", "gateway": "gw2", "vxlan": {
                    "vni": vni, "remote": f"{subnet}.2", "listen": f"{subnet}.1"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect(f"/run/{name}")
        client.sendall(build_record())
        lab.wait_until(lambda: self.received_counts[vni], f"first frame of VNI {vni}")
        return client

    def send_backlogs(self, device, tenant_count, frame_count, subnets=None):
        """Returns samples of the bytes in the qdisc, after checking that no frame was lost."""
        for client in [self.connect_tenant(vni, subnets and subnets[vni - 1])
                       for vni in range(1, tenant_count + 1)]:
            client.sendall(build_record() * frame_count)
        backlog_sizes = []

        def has_received_all():
            qdiscs = json.loads(lab.run_command(f"tc -json -s qdisc show dev {device}".split()))
            backlog_sizes.append(qdiscs[0]["backlog"])
            return self.received_counts.total() == tenant_count * (frame_count + 1)

        lab.wait_until(has_received_all, "delivery of all frames")
        return backlog_sizes

    def test_backlogs_leave_a_queue_that_codel_tolerates(self):
        self.shape_device(self.port, "pfifo limit 100000")
        self.assertLess(statistics.median(self.send_backlogs(self.port, 8, 800)),
                        RATE_BYTES_PER_S * CODEL_INTERVAL_S / 2)

    def test_backlogs_wait_behind_a_shaped_bridge(self):
        lab.run_command(f"ip link set {self.port} master {self.bridge}".split())
        self.shape_device(self.bridge, "pfifo limit 100000")
        self.send_backlogs(self.bridge, 16, 500)

    def test_the_interfaces_of_one_device_share_its_window(self):
        self.shape_device(self.port, "pfifo limit 100000")
        subnets = [f"172.{17 + number}.{self.remote.index}" for number in range(4)]
        for number, subnet in enumerate(subnets):
            lab.run_command(["ip", "-batch", "-"], f"""
                link add {self.port}-{number} link {self.port} up type macvlan
                address add {subnet}.1/24 dev {self.port}-{number}""")
            self.remote.configure_network(f"address add {subnet}.2/24 dev underlay")
        self.assertLess(statistics.median(self.send_backlogs(self.port, 4, 1200, subnets)),
                        RATE_BYTES_PER_S * CODEL_INTERVAL_S / 2)

    def test_small_frames_get_an_equal_share_of_the_bytes(self):
        self.shape_device(self.port, "pfifo limit 100000")
        *bulk_clients, client = (self.connect_tenant(vni) for vni in range(1, 8))
        # Unequal sizes form no aggregate. With their headers, these have 360 bytes.
        client.sendall((build_record(size=100) + build_record(size=160)) * 4000)
        for bulk_client in bulk_clients:
            bulk_client.sendall(build_record() * 500)
        lab.wait_until(lambda: self.received_counts[3] > 50, "first frames")
        former_counts = self.received_counts.copy()
        lab.wait_until(lambda: self.received_counts[3] > 350, "further frames")
        counts = self.received_counts - former_counts
        self.assertGreater(counts[7] * 180, 0.7 * counts[3] * (FRAME_SIZE + 50))
        lab.wait_until(lambda: self.received_counts.total() == 7 + 3000 + 8000, "all frames")

    def test_a_dscp_gives_no_priority_in_the_machine(self):
        self.shape_device(self.port, "pfifo_fast")
        client = self.connect_tenant(1)
        lab.run_command(["nft", "add table ip filter; add chain ip filter output "
                         "{ type filter hook output priority 0; "
                         "udp dport 4789 ip dscp af42 counter meta priority none counter; }"])
        for count, dscp in enumerate((AF42, 0, AF42), 2):
            client.sendall(build_record(dscp))
            lab.wait_until(lambda: self.received_counts[1] == count, "frame")
        self.assertEqual(re.findall(r"packets (\d+)", lab.run_command("nft list ruleset".split())),
                         ["2", "2"])


if __name__ == "__main__":
    run_tests()
