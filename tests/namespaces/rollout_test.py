"""`zinnia rollout` replaces the previous release's programs, under the lab's load and real TCP.

ZINNIA_ROLLOUT_SCENARIO selects the topology and the load, such as scenarios/gateway-drain.yaml.
"""

import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import yaml

import floating_address_test
import namespace_lab as lab
from namespace_test_base import run_tests
from real_traffic_test import Tenant

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROGRAMS = pathlib.Path(sys.argv[1]).resolve()
PREVIOUS_PROGRAMS = pathlib.Path(os.environ.get("ZINNIA_PREVIOUS_BINARY_DIRECTORY",
                                                ROOT / ".cache/previous-release/bin"))
PREVIOUS_LEVEL = 4
SCENARIO = ROOT / os.environ.get("ZINNIA_ROLLOUT_SCENARIO", "scenarios/ci/gateway-drain.yaml")
# Three replicas, a drained machine and a killed one.
MIN_HOST_COUNT = 5
# Like the packaged units, it restarts the installed program. $2 is the name of the process.
SUPERVISOR_SCRIPT = """#!/bin/sh
prefix=$(dirname "$0")/$2
[ -e "$prefix.programs" ] || ln -s "$INITIAL_PROGRAMS" "$prefix.programs"
while sleep 0.05; do
  if [ ! -e "$prefix.off" ]; then
    setpriv --pdeathsig KILL "$prefix.programs/$(basename "$0")" "$@" &
    echo $! > "$prefix.pid"
    wait
  fi
done
"""
# Like a reboot, it ends before the processes do.
INSTALL_COMMAND = """set -e
for name in $ZINNIA_CONTROLLERS $ZINNIA_SWITCHES $ZINNIA_GATEWAYS; do
  ln -sfn '{programs}' $name.programs
  if [ -e $name.off ]; then rm $name.off; else kill $(cat $name.pid); fi
done
"""


class Cluster(lab.Cluster):
    """The CLI for a cluster of `zinnia-lab run`, whose VXLAN gateways are vx1 and vx2."""

    def __init__(self):
        self.binary_directory = PROGRAMS

    def apply_slice(self, spec):
        for attachment in spec["attachments"]:
            first_name = attachment.pop("gateway").replace("gw", "vx")
            attachment["gateways"] = sorted(["vx1", "vx2"], key=first_name.__ne__)
        del spec["vswitches"][0]["initial_backups"]
        super().apply_slice(spec)


class RolloutTest(floating_address_test.SharedSegmentFixture):
    def setUp(self):
        super().setUp()
        self.directory = pathlib.Path(tempfile.mkdtemp(dir=self.root_directory))
        self.cluster = Cluster()
        os.environ.update(INITIAL_PROGRAMS=str(PREVIOUS_PROGRAMS), TMPDIR=str(self.directory))
        self.start_lab()
        self.start_vxlan_gateways()

    def start_lab(self):
        scenario = yaml.safe_load(SCENARIO.read_text())
        hosts = scenario["topology"]["sites"][0]["machines"][0]
        self.host_count = hosts["count"] = max(hosts["count"], MIN_HOST_COUNT)
        scenario.update(events=[{"wait_for_file": "finished"}], timeout_s=900)
        (self.directory / "scenario.json").write_text(json.dumps(scenario))
        shutil.copy(PROGRAMS / "zinnia-lab", self.directory)
        for name in ("zinnia-controller", "zinnia-switch"):
            (self.directory / name).write_text(SUPERVISOR_SCRIPT)
            (self.directory / name).chmod(0o700)
        self.start_command("lab", ["env", "-C", self.directory, "./zinnia-lab", "run",
                                   "scenario.json", "--report", "report.json", "--keep-logs"])
        lab.wait_until(lambda: "waiting for the file" in self.read_lab_log()
                       or self.assertIsNone(self.processes["lab"].poll()), "load")
        os.environ["ZINNIA_ENDPOINTS"] = re.search(r"is ready at (\S+)", self.read_lab_log())[1]

    def read_lab_log(self):
        return (self.directory / "lab.log").read_text()

    def get_process_id(self, name):
        return int((self.directory / f"{name}.pid").read_text())

    def start_vxlan_gateways(self):
        """The lab's daemons have loopback addresses, which the bridge `fabric` extends."""
        words = pathlib.Path(f"/proc/{self.get_process_id('s1')}/cmdline").read_text().split("\0")
        options = dict(zip(words, words[1:]))
        ca_directory = pathlib.Path(options["--tls-directory"]).parents[1]
        os.environ["ZINNIA_TLS_DIRECTORY"] = str(ca_directory / "operator")
        self.create_segment()
        lab.run_command(["sh", "-ec", """
            ip link add fabric address 02:00:00:00:30:01 up type bridge
            sysctl net.ipv4.conf.fabric.route_localnet=1"""])
        self.addCleanup(lab.run_command, ["ip", "-batch", "-"], "link del fabric\nlink del segment")
        for name, host in zip(("vx1", "vx2"), self.gateways.values()):
            address = f"127.0.0.{10 + host.index}"
            lab.run_command(["ip", "-batch", "-"], f"""
                link add fabric{host.index} master fabric up type veth peer fabric netns {host.name}
                route add {address} dev fabric table local""")
            host.run_command("sysctl net.ipv4.conf.fabric.route_localnet=1")
            host.configure_network(f"""
                address del 127.0.0.1/8 dev lo
                address add {address}/8 dev fabric scope global
                link set fabric up""")
            lab.run_command([str(PROGRAMS / "zinnia"), "pki", "issue", "switch", name,
                             str(self.directory / name), "--ca", str(ca_directory)])
            self.start_command(name, [
                *host.prefix, self.directory / "zinnia-switch", "--name", name, "--gateway",
                "--site", "vxlan", "--machine", name, "--listen", f"{address}:7400",
                "--controllers", options["--controllers"], "--poll-us", "0",
                "--tls-directory", self.directory / name])
        self.cluster.run_cli("wait", "switches", "vx1", "vx2")

    def list_switches(self):
        return self.cluster.run_cli("get", "switches")["switches"]

    def check_versions(self, programs):
        version = lab.run_command([str(programs / "zinnia-switch"), "--version"]).split()[-1]
        views = self.list_switches() + self.cluster.run_cli("status")["controllers"]
        self.assertEqual({view["version"] for view in views}, {version})

    def run_rollout(self, programs, handle_line=lambda line: None, selection="--all"):
        with subprocess.Popen(
                [PROGRAMS / "zinnia", "rollout", selection, "--controller-machines", "c1,c2,c3",
                 "--timeout", "2m", "--exec", INSTALL_COMMAND.format(programs=programs)],
                cwd=self.directory, stderr=subprocess.PIPE, text=True) as process, \
                open(self.directory / "rollout.log", "a", buffering=1) as log:
            for line in process.stderr:
                log.write(f"{time.strftime('%T')} {line}")
                handle_line(line)
        self.assertEqual(process.returncode, 0, line)
        self.check_versions(programs)
        self.assertEqual([view["name"] for view in self.list_switches()
                          if view["cordoned"] or not view["connected"]], [])

    def finalize_upgrade(self):
        self.assertEqual(self.cluster.run_cli("upgrade", "status")["active_level"], PREVIOUS_LEVEL)
        self.assertEqual(self.cluster.run_cli("upgrade", "finalize")["active_level"], 5)

    @contextlib.contextmanager
    def check_traffic(self):
        """Asserts that the block loses no packet and no flow, of the lab or of the Linux hosts."""
        self.check_versions(PREVIOUS_PROGRAMS)
        tenant = Tenant(self, "vxlan", 4)
        # Waits for the floating addresses, and resolves the servers' addresses.
        for server in ("192.0.2.11", "192.0.2.12"):
            tenant.client.run_command("sh", "-c", f"until ping -c 1 -W 1 {server}; do :; done")
        start_time = time.time()
        tenant.start_traffic()
        flows = tenant.wait_for_traffic()
        yield tenant
        end_time = time.time()
        self.assertEqual(tenant.wait_for_traffic(), flows)
        (self.directory / "stop").touch()
        for host_capture in tenant.captures:
            for packets in host_capture.read_packets():
                packets[:] = [packet for packet in packets if packet.time > start_time]
        with self.subTest("Linux hosts"):
            self.check_tenant(tenant, end_time)
        # The lab then stops the cluster.
        (self.directory / "finished").touch()
        self.assertEqual(self.processes["lab"].wait(), 0, self.read_lab_log()[-3000:])
        report = json.loads((self.directory / "report.json").read_text())
        packets, flows = report["packets"], report["flows"]
        self.assertEqual(packets["delivered"], packets["sent"])
        self.assertGreater(int(packets["sent"]), 0)
        print(f"lab: {packets['delivered']} of {packets['sent']} packets delivered, "
              f"{flows['state_lost']} flows lost, {end_time - start_time:.0f} s", flush=True)

    def terminate_busiest_switch(self, name_prefix):
        view = max((view for view in self.list_switches() if view["name"].startswith(name_prefix)),
                   key=lambda view: len(view["primaries"] + view["attachments"]))
        process_id = self.get_process_id(view["name"])
        os.kill(process_id, signal.SIGTERM)
        lab.wait_until(lambda: not os.path.exists(f"/proc/{process_id}"), "exit")

    def test_upgrade_and_plain_stops(self):
        with self.check_traffic():
            self.run_rollout(PROGRAMS)
            self.finalize_upgrade()
            for name_prefix in ("s", "gw", "vx"):
                self.terminate_busiest_switch(name_prefix)

    def test_rollback(self):
        with self.check_traffic():
            self.run_rollout(PROGRAMS)
            self.run_rollout(PREVIOUS_PROGRAMS)
            # These restarts change no version.
            self.run_rollout(PREVIOUS_PROGRAMS, selection="--machine=c1,host1")

    def test_upgrade_with_a_killed_machine(self):
        """The last host is down from the drain of the middle one until its own command."""
        killed_primaries = []

        def kill_last_host(line):
            if line != f"host{(self.host_count + 1) // 2}: draining\n":
                return
            for view in self.list_switches():
                if view["machine"] == f"host{self.host_count}":
                    (self.directory / f"{view['name']}.off").touch()
                    os.kill(self.get_process_id(view["name"]), signal.SIGKILL)
                    killed_primaries.extend(view["primaries"])

        with self.check_traffic() as tenant:
            self.cluster.run_cli("move", tenant.name, "--to", next(
                view["name"] for view in self.list_switches()
                if view["machine"] == f"host{self.host_count}"))
            self.run_rollout(PROGRAMS, kill_last_host)
            self.finalize_upgrade()
        self.assertTrue(killed_primaries)


if __name__ == "__main__":
    run_tests()
