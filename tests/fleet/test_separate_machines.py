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
        - {name: lanes, switches: [{name: lane, count: 2, gateway: true}]}
tenants:
  - count: 2
    traffic: {packets_per_s: 200, persistent_flows: 150, protocols: {udp: 1}}
    slice:
      name: tenant
      attachments: [{name: lan, gateway: gw*}, {name: wan, gateway: gw*}]
      vswitches:
        - {name: edge, functions: &firewall [{firewall: {rules: [{action: allow, from: inside}]}}]}
  - traffic: {packets_per_s: 200, persistent_flows: 100, protocols: {udp: 1}}
    slice:
      name: sharded
      attachments: [{name: lan, gateways: [lane*], all_active: true}, {name: wan, gateway: gw1}]
      vswitches: [{name: edge, sharding: {min_shards: 2, max_shards: 2}, functions: *firewall}]
"""


class Hosts:
    """Four hosts for switches, and one for a controller."""

    def __init__(self, directory):
        prefix = reserve_subnet()
        self.addresses = [f"{prefix}.{number}" for number in range(2, 7)]
        self.directory = directory
        self.start_time = None
        self.first_directory = directory / self.addresses[0]
        self.environment = {
            **{name: value for name, value in os.environ.items() if not name.startswith("ZINNIA_")},
            "ZINNIA_CONFIG": str(self.first_directory / "config.yaml"),
            "PATH": f"{os.environ['ZINNIA_BINARY_DIRECTORY']}:{os.environ['PATH']}"}

    def run_program(self, *arguments):
        return subprocess.run(arguments, env=self.environment, stdout=subprocess.PIPE, text=True,
                              check=False)

    def start_share(self, address, *arguments, **options):
        return start_child([
            sys.executable, "-B", BENCHMARKS / "separate_machines.py",
            "--scenario", self.directory / "scenario.yaml", "--directory", self.directory,
            "--switch-hosts", ",".join(self.addresses[:4]), "--controller-hosts", self.addresses[4],
            "--host", address, *arguments], env=self.environment, **options)

    def run_traffic(self, addresses):
        """Returns each host's exit code."""
        self.start_time = time.time() + 10
        options = ("--start-time", str(self.start_time), "--setup-s", "8", "--duration-s", "2")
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
            wait_until(lambda: hosts.count_connected_switches() == 9, "9 connected switches")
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
    assert report["flows"]["probed"] == 400
    assert report["packets"]["delivered"] == report["packets"]["sent"] > 400

    def make_move(move_id, state):
        return {"id": move_id, "slice": "sharded", "state": state,
                "started_at_s": hosts.start_time + 9.1, "finished_at_s": hosts.start_time + 9.2}

    operation_path = hosts.directory / "operation.json"
    operation_path.write_text(json.dumps(
        {"moves": [make_move("1", "STATE_ABORTED"), make_move("2", "STATE_COMMITTED")]}))
    hosts.run_program(sys.executable, "-B", BENCHMARKS / "move_delays.py", hosts.first_directory,
                      operation_path, "--start-time", str(hosts.start_time),
                      "--baseline", "8", "9", "--control", "8", "9").check_returncode()
    [move] = json.loads((hosts.first_directory / "moves.json").read_text())
    assert (move["id"], move["tenant_id"]) == ("2", 3)
    assert (move["begin_s"], move["end_s"]) == pytest.approx((9, 10.2), abs=1e-3)
    table = hosts.run_program(
        "zinnia-lab", "check", *hosts.first_directory.glob("results-*.bin"),
        "--window", "baseline", "8", "9", "--tenant-window", "3", "8", "9").stdout
    assert move["control_ms"] == float(table.split("\n\n")[1].split()[-1])


def test_a_generator_that_fails_before_the_checker_starts_fails_the_check(hosts):
    failing_address = hosts.addresses[2]
    log_path = hosts.directory / failing_address / "clients.log"
    failing_host = hosts.start_share(failing_address, "traffic", "--start-time", "1")
    wait_until(lambda: log_path.exists() and "--start-time" in log_path.read_text(), "the failure")
    assert hosts.run_traffic([*hosts.addresses[:2], hosts.addresses[3]])[0] == 2
    assert failing_host.wait() == 1
    report = json.loads((hosts.first_directory / "report.json").read_text())
    assert 0 < report["flows"]["probed"] < 400
    assert report["packets"]["delivered"] == report["packets"]["sent"]


def test_the_table_of_an_operation_has_every_host(hosts):
    result = hosts.run_program("zinnia", "drain", "s1", "-o", "json")
    result.check_returncode()
    operation = json.loads(result.stdout)
    shares = [hosts.start_share(address, "table", operation["id"], stdout=subprocess.PIPE)
              for address in hosts.addresses]
    table = shares[-1].communicate(timeout=TIMEOUT_S)[0].decode()
    assert [share.wait(TIMEOUT_S) for share in shares] == [0] * 5
    rows = dict(line.strip("| ").split(" | ") for line in table.splitlines())
    assert "5 of 5" in rows.values()
    last_commit_s = max(move["finished_at_s"] for move in operation["moves"])
    assert rows["Moves committed"].endswith(f" {last_commit_s - operation['created_at_s']:.2f} s")
    assert float(rows["The busiest etcd"].split()[0]) > 0


def test_rates_come_from_the_samples_around_an_interval(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    table = importlib.import_module("operation_table")
    samples = [{**dict.fromkeys(table.CPU_FIELDS, 0), "time": second, "steal": second ** 2,
                "sent_bytes": 0, "processes": {"7": {
                    "role": "switch", "user": second / 2, "system": 0, "waiting": 0,
                    "busiest_thread": 0}}} for second in range(5)]
    rates = table.compute_rates(samples, 1.5, 2.5)
    assert (rates["steal"], rates["switch.user"]) == (4, 0.5)
    assert table.compute_rates(samples, 3, 4.5) is None


@pytest.fixture(name="host_layout")
def import_host_layout(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    return importlib.import_module("host_layout")


def make_switches(*names):
    """The site is the first letter of the name. A gateway's name ends in g."""
    return [{"name": name, "site": name[0], "machine": name,
             "options": ["--gateway"] if name.endswith("g") else []} for name in names]


def test_a_site_stays_within_one_region(host_layout):
    hosts_by_switch = host_layout.assign_hosts(
        make_switches("a1", "b1", "b2", "b3", "c1", "c2"),
        [host_layout.Region(["east1", "east2"]), host_layout.Region(["west1", "west2"])])
    assert list(hosts_by_switch.values()) == ["east1", "west1", "west2", "west1", "east2", "east1"]


def test_patterns_select_the_region_and_gateways_use_every_host(host_layout):
    regions = [host_layout.Region(["east1", "east2"], "[ab]"), host_layout.Region(["west1"], "c")]
    hosts_by_switch = host_layout.assign_hosts(make_switches("a1", "ag", "b1", "bg", "c1"), regions)
    assert list(hosts_by_switch.values()) == ["east1", "east1", "east2", "east2", "west1"]
    with pytest.raises(ValueError, match="matches site d"):
        host_layout.assign_hosts(make_switches("d1"), regions)


def test_lanes_on_two_hosts_are_refused(host_layout):
    spec = {"name": "acme", "attachments": [{"name": "lan", "gateways": ["a1g", "a2g"]}]}
    layout = host_layout.HostLayout(
        {"switches": make_switches("a1g", "a2g"), "tenants": [{"slice": spec}]},
        [host_layout.Region(["east1", "east2"])], [], pathlib.Path("/run"))
    with pytest.raises(ValueError, match="acme/lan needs"):
        layout.list_slices()


def test_every_timed_request_succeeds(hosts):
    result = hosts.run_program(sys.executable, "-B", BENCHMARKS / "api_latency.py", "--repeat", "1",
                               hosts.first_directory / "config.yaml")
    assert result.returncode == 0
    assert "GET /metrics" in result.stdout
