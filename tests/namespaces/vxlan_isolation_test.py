"""Two tenants behind one Linux VXLAN endpoint, which reaches the gateway over veth."""

import struct
import sys

import namespace_lab as lab
from attachment_test import UDP_SENDER
from namespace_test_base import FIREWALL, NamespaceTest, run_tests

SEGMENT_SIZE = 200
# The VXLAN, Ethernet, IPv4 and UDP headers that precede the payload in an unsegmented packet.
HEADER_SIZE = 8 + 14 + 20 + 8
BLUE_VNI = 200
UDP_RECEIVER = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("192.0.2.11", 9000))
while True:
    print(receiver.recv(65535).hex(), flush=True)
"""


class VxlanIsolationTest(NamespaceTest):
    def test_a_vxlan_header_in_a_segmented_udp_payload_stays_payload(self):
        client, server, red = self.create_path("red", "vxlan", [FIREWALL])
        self.cluster.apply_slice({**red, "name": "blue", "attachments": [
            {**attachment, "vxlan": {**attachment["vxlan"], "vni": BLUE_VNI}}
            for attachment in red["attachments"]]})
        self.start_process(server, "udp", sys.executable, "-c", UDP_RECEIVER)
        server.wait_for_listener(9000)
        embedded = struct.pack("!II", 0x08000000, BLUE_VNI << 8) + bytes(64)
        payload = bytes(SEGMENT_SIZE - HEADER_SIZE) + embedded
        for arguments in ([payload.hex(), "0", str(SEGMENT_SIZE)], ["abcd", "0", "0"]):
            client.run_command(sys.executable, "-c", UDP_SENDER, *arguments)
        log_path = self.directory / "udp.log"
        lab.wait_until(lambda: "abcd" in log_path.read_text(), "last datagram")
        self.assertEqual(log_path.read_text().split(),
                         [payload[:SEGMENT_SIZE].hex(), payload[SEGMENT_SIZE:].hex(), "abcd"])


if __name__ == "__main__":
    run_tests()
