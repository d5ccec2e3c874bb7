"""Two socket paths that name one file through a bind mount are one address."""

import json
import socket

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests


class BindMountTest(tenant_path_test.TenantPathBase):
    def apply_slice(self, name, path, *options):
        self.cluster.run_cli("apply", *options, "-f", "-", input_text=json.dumps({
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {"listen": f"unix:{path}"}},
                {"name": "wan", "gateway": "gw2", "stream": {"listen": f"unix:/run/{name}"}}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"},
                      {"from": "edge.outside", "to": "wan"}]}))

    def is_path_refused(self, path):
        try:
            self.apply_slice("blue", path, "--dry-run")
        except RuntimeError as error:
            self.assertRegex(str(error), "attachment red/lan already listens .* bind mount")
            return True
        return False

    def run_in_gateway(self, script):
        """Its mounts are private to the namespace of the running gateway."""
        lab.run_command(["nsenter", "--mount", "--target", str(self.processes["gw1"].pid),
                         "sh", "-ec", f"cd /run; {script}"])

    def test_a_socket_stays_open_after_the_mount_of_its_former_path_has_ended(self):
        self.run_in_gateway("mkdir kept mounted other; mount -n --bind kept mounted; "
                            "mount -n --bind kept other")
        self.apply_slice("red", "/run/mounted/lan", "--wait")
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect(f"/proc/{self.processes['gw1'].pid}/root/run/kept/lan")
        self.apply_slice("red", "/run/kept/lan", "--wait")
        self.run_in_gateway("umount -n -l mounted")
        self.apply_slice("red", "/run/other/lan", "--wait")
        with self.assertRaises(BlockingIOError):
            client.recv(1, socket.MSG_DONTWAIT)

    def test_a_hidden_bind_mount_joins_no_paths(self):
        self.run_in_gateway("""
            mkdir -p base/run first second/run
            mount -n --bind base first; mount -n -t tmpfs tmpfs first/run
            mount -n --bind base/run second/run; mount -n -t tmpfs tmpfs second""")
        self.apply_slice("red", "/run/base/run/lan", "--wait")
        self.assertFalse(self.is_path_refused("/run/first/run/lan"))
        self.assertFalse(self.is_path_refused("/run/second/run/lan"))

    def test_a_bind_mount_of_a_socket_directory_gives_no_second_address(self):
        self.run_in_gateway("mkdir sockets 'an alias'; mount -n --bind sockets 'an alias'")
        self.apply_slice("red", "/run/sockets/lan", "--wait")
        self.assertTrue(self.is_path_refused("/run/an alias/lan"))
        self.assertFalse(self.is_path_refused("/run/an alias/other"))

        self.processes["gw1"].kill()
        self.restart_daemon("c1")
        lab.wait_until(lambda: self.cluster.count_connected_switches() == 4, "connected switches")
        self.assertTrue(self.is_path_refused("/run/an alias/lan"))


if __name__ == "__main__":
    run_tests()
