"""Gateways run under the packaged unit, and `systemctl reload` upgrades them without loss."""

import concurrent.futures
import os
import pathlib
import shutil
import socket
import subprocess
import unittest

import gateway_restart_test
import namespace_lab as lab
from namespace_test_base import run_tests

PACKAGING_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "packaging"
# systemd is process 1 of further namespaces. It gets private copies of everything that it writes,
# and loads no unit or generator of the machine.
BOOT_SCRIPT = """
for directory in etc var usr/local/bin; do mount -n --bind "$0/$directory" "/$directory"; done
mount -n -t tmpfs -o mode=755 tmpfs /dev
mkdir /dev/net
mknod -m 666 /dev/null c 1 3
mknod -m 666 /dev/urandom c 1 9
mknod -m 666 /dev/net/tun c 10 200
mount -n --bind -o ro /proc/sys /proc/sys
mount -n -t sysfs -o ro sysfs /sys
mount -n -t cgroup2 cgroup2 /sys/fs/cgroup
systemd-sysusers /etc/sysusers.conf
chown -R zinnia /etc/zinnia
exec env -i container=test SYSTEMD_UNIT_PATH=/etc/units SYSTEMD_GENERATOR_PATH=/nonexistent \
    SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/nonexistent /lib/systemd/systemd --unit=sysinit.target
"""
STREAM_SLICE = {
    "name": "stream",
    "attachments": [{"name": name, "gateway": gateway, "stream": {"listen": f"unix:./{name}"}}
                    for name, gateway in (("lan", "gw1"), ("wan", "gw2"))],
    "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
    "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


@unittest.skipUnless(os.geteuid() == 0, "the unit changes its user, which needs root")
class SystemdUnitTest(gateway_restart_test.GatewayRestartTest):
    restart_count = 6

    def setUp(self):
        self.root = pathlib.Path("/run/root")
        shutil.copytree(PACKAGING_DIRECTORY / "systemd", self.root / "etc/units")
        shutil.copy(PACKAGING_DIRECTORY / "sysusers.conf", self.root / "etc")
        for directory in ("var", "usr/local/bin", "etc/units/service.d"):
            (self.root / directory).mkdir(parents=True)
        (self.root / "etc/units/sysinit.target").write_text("[Unit]\n")
        (self.root / "etc/units/service.d/log.conf").write_text(
            f"[Service]\nStandardOutput=append:{self.directory}/unit-%i.log\n")
        self.install_program()
        for name in ("gw1", "gw2"):
            self.adopt_gateway(name)
        self.start_systemd()
        self.run_systemctl("start", "zinnia-switch@gw1", "zinnia-switch@gw2")
        lab.wait_until(lambda: sum(
            view["connected"] and view["machine"] == "systemd"
            for view in self.cluster.run_cli("get", "switches")["switches"]) == 2, "gateways")
        self.cluster.apply_slice(STREAM_SLICE)
        self.streams = [self.enterContext(socket.socket(socket.AF_UNIX)) for _ in range(2)]
        for stream, name in zip(self.streams, ("lan", "wan")):
            stream.settimeout(lab.TIMEOUT_S)
            stream.connect(f"/run/zinnia/{name}")

    def install_program(self):
        """Replaces the file, as dpkg does."""
        path = self.root / "usr/local/bin/zinnia-switch"
        path.unlink(missing_ok=True)
        shutil.copy(self.cluster.binary_directory / path.name, path)
        return path

    def adopt_gateway(self, name):
        """Ends the lab's gateway, and gives its certificate and addresses to the unit."""
        words = pathlib.Path(f"/proc/{self.cluster.find_switch_pid(name)}/cmdline").read_text() \
            .replace("=", "\0").split("\0")
        options = dict(zip(words, words[1:]))
        self.cluster.kill_switch(name)
        shutil.copytree(options["--tls-directory"], self.root / f"etc/zinnia/{name}")
        (self.root / f"etc/zinnia/{name}.env").write_text(
            f"OPTIONS=--gateway --site core --machine systemd --poll-us 0 "
            f"--listen 127.0.0.1:740{name[-1]} --controllers {options['--controllers']}\n")

    def start_systemd(self):
        # From a new cgroup namespace, the mount shows only this process's own cgroup.
        lab.run_command("unshare --cgroup mount -n --mkdir -t cgroup2 cgroup2 /run/cgroup".split())
        cgroup = pathlib.Path("/run/cgroup") / f"zinnia-{self.directory.name}"
        cgroup.mkdir()
        self.addCleanup(lab.run_command, ["find", str(cgroup), "-type", "d", "-delete"])
        self.addCleanup(lab.wait_until, lambda: "populated 0" in (
            cgroup / "cgroup.events").read_text(), "end of the units")
        parent = subprocess.Popen(
            ["taskset", "-c", str(self.host_cpus[0]), "unshare", "--cgroup", "--ipc", "--uts",
             "--pid", "--mount-proc", "--kill-child", "sh", "-ec", BOOT_SCRIPT, self.root],
            stdin=subprocess.DEVNULL, preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"))
        self.addCleanup(parent.wait)
        self.addCleanup(parent.kill)
        self.namespaces = f"/proc/{parent.pid}/ns"
        lab.wait_until(lambda: parent.poll() is not None or lab.run_command(
            "ss -Hlx src /run/systemd/private".split()), "start of systemd")

    def run_systemctl(self, *arguments):
        return lab.run_command(["nsenter", f"--mount={self.namespaces}/mnt",
                                f"--pid={self.namespaces}/pid_for_children", "systemctl",
                                *arguments])

    def exchange_stream_frames(self):
        for sender, receiver in (self.streams, self.streams[::-1]):
            record = (60).to_bytes(4, "big") + bytes(12) + b"\x88\xb5" + os.urandom(46)
            sender.sendall(record)
            with receiver.makefile("rb") as reader:
                self.assertEqual(reader.read(len(record)), record)

    def restart_gateway(self, name):
        unit = f"zinnia-switch@{name}"
        properties = ("show", "--property=ActiveState,MainPID,NRestarts", unit)
        former_properties = self.run_systemctl(*properties)
        program = self.install_program()
        # A program that cannot read its certificate fails the reload, and the gateway continues.
        tls_directory = self.root / f"etc/zinnia/{name}"
        tls_directory.chmod(0)
        self.assertRaises(RuntimeError, self.run_systemctl, "reload", unit)
        tls_directory.chmod(0o700)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            reload = pool.submit(self.run_systemctl, "reload", unit)
            while not reload.done():
                self.exchange_stream_frames()
            reload.result()
        self.exchange_stream_frames()
        self.assertEqual(self.run_systemctl(*properties), former_properties)
        self.assertTrue(program.samefile(f"/proc/{self.cluster.find_switch_pid(name)}/exe"))


if __name__ == "__main__":
    run_tests()
