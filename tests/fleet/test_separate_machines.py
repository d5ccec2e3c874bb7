"""benchmarks/separate_machines.py, with a loopback address for each host."""

import importlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

import pytest

from harness import TIMEOUT_S, start_child, wait_until
from loopback import reserve_subnet

BENCHMARKS = pathlib.Path(__file__).resolve().parents[2] / "benchmarks"
SCENARIO = """
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 4, switches: [{name: s}]}
        - {name: edge, count: 3, switches: [{name: gw, gateway: true}]}
tenants:
  - count: 2
    traffic: {packets_per_s: 200, persistent_flows: 150, protocols: {udp: 1}}
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw*}, {name: wan, gateway: gw*}]
      vswitches: [{name: edge, functions: [{firewall: {rules: [{action: allow, from: inside}]}}]}]
"""


class Hosts:
    """Four hosts for switches, and one for a controller."""

    def __init__(self, directory):
        prefix = reserve_subnet()
        self.addresses = [f"{prefix}.{number}" for number in range(2, 7)]
        self.directory = directory
        self.first_directory = directory / self.addresses[0]
        self.environment = {
            **{name: value for name, value in os.environ.items() if not name.startswith("ZINNIA_")},
            "ZINNIA_CONFIG": str(self.first_directory / "config.yaml"),
            "PATH": f"{os.environ['ZINNIA_BINARY_DIRECTORY']}:{os.environ['PATH']}"}

    def run_program(self, *arguments):
        return subprocess.run(arguments, env=self.environment, stdout=subprocess.PIPE, text=True,
                              check=False)

    def start_share(self, address, *arguments):
        return start_child([
            sys.executable, "-B", BENCHMARKS / "separate_machines.py",
            "--scenario", self.directory / "scenario.yaml", "--directory", self.directory,
            "--switch-hosts", ",".join(self.addresses[:4]), "--controller-hosts", self.addresses[4],
            "--host", address, *arguments], env=self.environment)

    def run_traffic(self, addresses):
        """Returns each host's exit code."""
        options = ("--start-time", str(time.time() + 10), "--setup-s", "8", "--duration-s", "2")
        processes = [self.start_share(address, "traffic", *options) for address in addresses]
        return [process.wait(2 * TIMEOUT_S) for process in processes]

    def count_connected_switches(self):
        result = self.run_program("zinnia", "status", "-o", "json")
        return json.loads(result.stdout)["connected_switch_count"] if result.returncode == 0 else 0


@pytest.fixture(name="hosts", scope="module")
def start_hosts():
    with tempfile.TemporaryDirectory(prefix="zinnia-", ignore_cleanup_errors=True) as directory:
        hosts = Hosts(pathlib.Path(directory))
        (hosts.directory / "scenario.yaml").write_text(SCENARIO)
        hosts.run_program("zinnia", "pki", "init", hosts.directory / "ca").check_returncode()
        servers = [hosts.start_share(address, "serve", "--ca", hosts.directory / "ca")
                   for address in hosts.addresses]
        try:
            wait_until(lambda: hosts.count_connected_switches() == 7, "7 connected switches")
            hosts.run_program("zinnia", "apply", "--wait", "-f",
                              hosts.first_directory / "slices.yaml").check_returncode()
            yield hosts
        finally:
            for server in servers:
                server.terminate()
                server.wait()


def test_the_first_host_checks_the_traffic_of_all(hosts):
    assert hosts.run_traffic(hosts.addresses) == [0] * 5
    report = json.loads((hosts.first_directory / "report.json").read_text())
    assert report["valid"]
    assert report["flows"]["probed"] == 300
    assert report["packets"]["delivered"] == report["packets"]["sent"] > 300


def test_a_generator_that_fails_before_the_checker_starts_fails_the_check(hosts):
    failing_address = hosts.addresses[2]
    log_path = hosts.directory / failing_address / "clients.log"
    failing_host = hosts.start_share(failing_address, "traffic", "--start-time", "1")
    wait_until(lambda: log_path.exists() and "--start-time" in log_path.read_text(), "the failure")
    assert hosts.run_traffic(hosts.addresses[:2])[0] == 2
    assert failing_host.wait() == 1


def test_a_site_stays_within_one_region(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    switches = [{"name": name, "site": name[0], "machine": name}
                for name in ("a1", "b1", "b2", "b3", "c1", "c2")]
    layout = importlib.import_module("host_layout").HostLayout(
        {"switches": switches, "tenants": []}, [["east1", "east2"], ["west1", "west2"]], [], None)
    assert list(layout.hosts_by_switch.values()) == [
        "east1", "west1", "west2", "west1", "east2", "east1"]


def test_every_timed_request_succeeds(hosts):
    result = hosts.run_program(sys.executable, "-B", BENCHMARKS / "api_latency.py", "--repeat", "1",
                               hosts.first_directory / "config.yaml")
    assert result.returncode == 0
    assert "GET /metrics" in result.stdout
