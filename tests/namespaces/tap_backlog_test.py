"""A TAP attachment's output waits for the queue of the next bridge port."""

import json
import socket
import struct
import time

import namespace_lab as lab
from namespace_test_base import NamespaceTest, run_tests

FRAME_SIZE = 1200
FRAME_COUNT = 2500
# kProgressTimeout of TapWriter is 0.3 s.
MAX_BLOCKING_TIME_S = 5
# No netfilter hook of a bridge sees this EtherType.
BRIDGED_FRAME = bytes.fromhex("020000000001 020000000002 88b5")


def build_ipv4_frame():
    """From 198.18.0.2 to 198.18.1.2, with an experimental protocol number."""
    words = [0x4500, FRAME_SIZE - 14, 0, 0x4000, 0x40fd, 0, 0xc612, 0x0002, 0xc612, 0x0102]
    # The header's checksum.
    words[5] = -sum(words) % 0xffff
    return bytes.fromhex("020000000001 020000000002 0800") + struct.pack("!10H", *words)


class TapBacklogTest(NamespaceTest):
    def connect_slice(self, name, rate):
        """Bridges device `name` to a port with `rate` and 1,000 packets of queue.

        Returns a stream client at the slice's other end."""
        self.cluster.apply_slice({
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {"listen": f"unix:/run/{name}"},
                 "queue_delay_ms": 0},
                {"name": "wan", "gateway": "gw2", "tap": {"name": name}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        lab.run_command(["ip", "-batch", "-"], f"""
            link add {name}-bridge up type bridge
            link set {name} master {name}-bridge
            link add {name}-port master {name}-bridge up type veth peer name {name}-peer
            link set {name}-peer up""")
        lab.run_command(["tc", "-batch", "-"], f"""
            qdisc add dev {name}-port root handle 1: htb default 1
            class add dev {name}-port parent 1: classid 1:1 htb rate {rate} quantum 1514
            qdisc add dev {name}-port parent 1:1 pfifo limit 1000""")
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.settimeout(lab.TIMEOUT_S)
        client.connect(f"/run/{name}")
        self.send_frames(client, 1)
        lab.wait_until(lambda: self.count_written_frames(name) == 1, "first frame")
        return client

    def connect_routed_slice(self, name):
        """Like connect_slice(), but the kernel routes from device `name` to a port of 2 Mbit/s."""
        client = self.connect_slice(name, "2mbit")
        lab.run_command(["ip", "-batch", "-"], f"""
            link set {name} nomaster
            link set {name} address 02:00:00:00:00:01
            address add 198.18.0.1/24 dev {name}
            address add 198.18.1.1/24 dev {name}-bridge
            neighbor add 198.18.1.2 lladdr 02:00:00:00:00:03 dev {name}-bridge""")
        self.addCleanup(lab.run_command, "ip address flush to 198.18.0.0/23".split())
        lab.run_command(f"sysctl net.ipv4.conf.{name}.forwarding=1".split())
        return client

    @staticmethod
    def send_frames(client, frame_count, frame=BRIDGED_FRAME):
        client.sendall((FRAME_SIZE.to_bytes(4, "big") + frame.ljust(FRAME_SIZE)) * frame_count)

    @staticmethod
    def read_qdisc(name):
        return json.loads(lab.run_command(f"tc -s -j qdisc show dev {name}-port".split()))[0]

    @staticmethod
    def count_written_frames(name):
        link = json.loads(lab.run_command(f"ip -s -j link show {name}".split()))[0]
        return link["stats64"]["rx"]["packets"]

    def test_backlog_does_not_overflow_the_next_queue(self):
        client = self.connect_slice("slow", "20mbit")
        self.send_frames(client, FRAME_COUNT)
        lab.wait_until(lambda: self.count_written_frames("slow") > FRAME_COUNT, "all frames")
        self.assertEqual(self.read_qdisc("slow")["drops"], 0)

    def test_stopped_port_does_not_block_the_attachment(self):
        client = self.connect_slice("stopped", "1kbit")
        start_time = time.monotonic()
        self.send_frames(client, FRAME_COUNT)
        lab.wait_until(lambda: self.count_written_frames("stopped") > FRAME_COUNT, "all frames")
        self.assertLess(time.monotonic() - start_time, MAX_BLOCKING_TIME_S)

    def test_output_continues_after_a_deletion_of_the_device_during_a_wait(self):
        client = self.connect_slice("deleted", "2mbit")
        self.send_frames(client, FRAME_COUNT)
        lab.wait_until(lambda: self.read_qdisc("deleted")["qlen"] > 50, "backlog")
        lab.run_command("ip link delete deleted".split())
        lab.wait_until(lambda: " deleted: " in lab.run_command(["ip", "link"]), "new device")
        lab.run_command("ip link set deleted up".split())
        lab.wait_until(lambda: self.send_frames(client, 1) or self.count_written_frames("deleted"),
                       "frame at the new device")

    def test_the_switch_counts_the_drops_of_a_routed_backlog(self):
        client = self.connect_routed_slice("counted")

        def read_exported_count():
            view = self.cluster.run_cli("get", "switch", "gw2")
            return int(view["drops"].get("machine_qdisc", 0))

        def send_backlog():
            expected_count = self.count_written_frames("counted") + FRAME_COUNT
            self.send_frames(client, FRAME_COUNT, build_ipv4_frame())
            lab.wait_until(lambda: self.count_written_frames("counted") >= expected_count,
                           "all frames")

        # The counter starts with a load report after the device has opened.
        lab.wait_until(lambda: send_backlog() or read_exported_count(), "first count")
        offset = read_exported_count() - self.read_qdisc("counted")["drops"]
        send_backlog()
        expected_count = offset + self.read_qdisc("counted")["drops"]
        lab.wait_until(lambda: read_exported_count() >= expected_count, "count of all drops")

    def test_known_bug_gw_600_a_routed_backlog_overflows_the_next_queue(self):
        client = self.connect_routed_slice("routed")
        self.send_frames(client, FRAME_COUNT, build_ipv4_frame())
        lab.wait_until(lambda: self.count_written_frames("routed") > FRAME_COUNT, "all frames")
        with self.assertRaises(AssertionError, msg="GW-600 no longer shows"):
            self.assertEqual(self.read_qdisc("routed")["drops"], 0)


if __name__ == "__main__":
    run_tests()
