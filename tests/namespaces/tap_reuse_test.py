"""A TAP device passes from one slice or attachment name to another."""

import json
import socket
import subprocess

import namespace_lab as lab
from namespace_test_base import FIREWALL, NamespaceTest, run_tests

ETHERNET_HEADER = bytes.fromhex("020000000001" "020000000002" "88b5")


class TapReuseTest(NamespaceTest):
    def connect_slice(self, name):
        """Returns a reader of the records that the slice receives from the device."""
        self.cluster.apply_slice({
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "tap": {"name": "port0"}},
                {"name": "wan", "gateway": "gw2", "stream": {"listen": f"unix:/run/{name}"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.settimeout(lab.TIMEOUT_S)
        client.connect(f"/run/{name}")
        lab.wait_until(lambda: "state UP" in lab.run_command("ip link show port0".split()),
                       "carrier")
        return self.enterContext(client.makefile("rb"))

    def test_the_next_tenant_gets_no_frame_from_the_qdisc(self):
        for command in ("ip tuntap add port0 mode tap",
                        "ip link set port0 addrgenmode none",
                        "ip link set port0 up",
                        "tc qdisc add dev port0 root tbf rate 80kbit burst 2k limit 1m"):
            lab.run_command(command.split())
        sender = self.enterContext(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        sender.bind(("port0", 0))
        for name in ("red", "green", "blue"):
            reader = self.connect_slice(name)
            for _ in range(40):
                sender.send(ETHERNET_HEADER + name.encode().ljust(1000))
            frame = reader.read(int.from_bytes(reader.read(4), "big"))
            self.assertEqual(frame.rstrip(), ETHERNET_HEADER + name.encode())
            self.cluster.run_cli("delete", "slice", name)
            self.cluster.run_cli("release", name)

    def test_a_renamed_attachment_keeps_its_device(self):
        client, _, spec = self.create_path("renamed", "tap", [FIREWALL])
        client.run_command("ping -c 1 -W 5 192.0.2.11")
        text = json.dumps(spec).replace(f'"{spec["attachments"][0]["name"]}"', '"office"')
        diff = subprocess.run(
            [self.cluster.binary_directory / "zinnia", "diff", "-o", "json", "-f", "-"],
            input=text, stdout=subprocess.PIPE, text=True, check=False).stdout
        self.cluster.apply_slice(json.loads(text))
        client.run_command("ping -c 1 -W 5 192.0.2.11")
        self.assertEqual(json.loads(diff)["slices"][0]["packets"]["loss"], "LOSS_NO")


if __name__ == "__main__":
    run_tests()
