"""A real Prometheus scrapes a cluster, and promtool checks the metrics and the rules."""

import json
import pathlib
import re
import subprocess
import urllib.parse
import urllib.request

import pytest
import yaml
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, start_child, wait_until
from monitoring_support import (FIREWALL, NAT, get_endpoints, make_request, run_zinnia,
                                run_zinnia_json)

EXAMPLE_DIRECTORY = pathlib.Path(__file__).parents[2] / "packaging" / "prometheus"
REPLICA_COUNT = 3


def read_url(url, ssl_context=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=ssl_context))
    with opener.open(url, timeout=TIMEOUT_S) as response:
        return response.read().decode()


class Prometheus:
    """A server on a free loopback port, with the example configuration aimed at `cluster`."""

    def __init__(self, cluster, directory):
        config = yaml.safe_load((EXAMPLE_DIRECTORY / "prometheus.yml").read_text())
        config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        config["rule_files"] = [str(EXAMPLE_DIRECTORY / name) for name in config["rule_files"]]
        (job,) = config["scrape_configs"]
        job["static_configs"] = [{"targets": get_endpoints(cluster)}]
        tls_directory = cluster.issue_certificate("metrics", "prometheus")
        job["tls_config"] = {key: str(tls_directory / pathlib.Path(path).name)
                             for key, path in job["tls_config"].items()}
        (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
        log_path = directory / "prometheus.log"
        with log_path.open("w") as log:
            self.process = start_child(
                ["prometheus", f"--config.file={directory / 'prometheus.yml'}",
                 f"--storage.tsdb.path={directory / 'data'}", "--web.listen-address=127.0.0.1:0"],
                stderr=log)
        wait_until(lambda: "ready to receive web requests" in log_path.read_text(), "Prometheus")
        address = wait_until(lambda: re.search(r'"Listening on" address=(\S+)',
                                               log_path.read_text()), "a port")[1]
        self.url = f"http://{address}/api/v1"

    def call_api(self, path):
        return json.loads(read_url(f"{self.url}/{path}"))["data"]

    def query_values(self, expression):
        data = self.call_api(f"query?query={urllib.parse.quote(expression)}")
        return [float(series["value"][1]) for series in data["result"]]

    def wait_for_value(self, expression, expected):
        """Waits until `expression` has one series for each replica, all equal to `expected`."""
        wait_until(lambda: self.query_values(expression) == [expected] * REPLICA_COUNT,
                   f"{expression} == {expected}")


@pytest.fixture(scope="module", name="prometheus")
def start_prometheus(cluster, tmp_path_factory):
    prometheus = Prometheus(cluster, tmp_path_factory.mktemp("prometheus"))
    prometheus.wait_for_value("zinnia_store_quorum", 1)
    # A replica counts a switch's packets from the time at which the switch connects.
    prometheus.wait_for_value("sum by (instance) (zinnia_switch_connected)",
                              len(cluster.get_switches()))
    yield prometheus
    prometheus.process.terminate()
    prometheus.process.wait()


def exchange_packets(tenant, ports):
    tenant.lan.send_packets(*map(make_request, ports))
    for _ in ports:
        tenant.wan.receive_frame()


def test_counters_are_exact_across_a_move_and_a_failover(prometheus, create_slice):
    tenant = create_slice(FIREWALL, NAT)
    selector = f'slice="{tenant.spec["name"]}"'
    unsolicited = IP(src="192.0.2.1", dst="203.0.113.1") / UDP(sport=7000, dport=1999)
    frame_size = 14 + len(make_request(1))
    # The move follows its packets at once, so the former primary reports them afterwards.
    for index, change_primary in enumerate([tenant.move_vswitch, None, tenant.kill_primary, None]):
        if change_primary == tenant.kill_primary:
            change_primary()
            prometheus.wait_for_value(
                f'count by (instance) (zinnia_vswitch_health{{{selector},health="protected"}} > 0)',
                1)
        exchange_packets(tenant, range(1000 + 10 * index, 1010 + 10 * index))
        with tenant.expect_drops("nat_no_mapping"):
            tenant.wan.send_packets(unsolicited)
        if change_primary == tenant.move_vswitch:
            change_primary()
        count = index + 1
        for expression, expected in [
                (f'zinnia_packets_total{{{selector},endpoint="edge",direction="in"}}', 11 * count),
                (f'zinnia_packets_total{{{selector},endpoint="edge",direction="out"}}', 10 * count),
                (f'zinnia_bytes_total{{{selector},endpoint="wan",direction="out"}}',
                 10 * count * frame_size),
                (f'zinnia_drops_total{{{selector},reason="nat_no_mapping"}}', count),
                (f'zinnia_function_flows{{{selector},function="nat"}}', 10 * count),
                (f'zinnia_nat_ports{{{selector},state="mapped"}}', 10 * count)]:
            prometheus.wait_for_value(expression, expected)
    prometheus.wait_for_value(f"zinnia_nat_pool_ports{{{selector}}}", 1000)
    prometheus.wait_for_value(f"zinnia_vswitch_replication_lag_bytes{{{selector}}}", 0)
    assert set(prometheus.query_values(f"resets(zinnia_packets_total{{{selector}}}[10m])")) == {0}


def test_pause_histogram_equals_the_moves(cluster, prometheus, create_slice):
    create_slice(FIREWALL).move_vswitch()
    pauses = [move["pause_s"] for move in cluster.call_api("GET", "moves")["moves"]
              if move["pause_s"]]
    assert pauses
    prometheus.wait_for_value("zinnia_move_pause_seconds_count", len(pauses))
    assert prometheus.query_values("zinnia_move_pause_seconds_sum") == pytest.approx(
        [sum(pauses)] * REPLICA_COUNT)


def test_promtool_accepts_the_metrics_and_the_rules_use_them(cluster, prometheus, create_slice):
    service = {"protocol": "udp", "address": "192.0.2.9", "port": 53,
               "backends": [{"address": "10.0.0.9"}]}
    tenant = create_slice({"load_balancer": {"services": [service]}}, FIREWALL, NAT, attachments=[
        {"name": "lan", "contract": {"committed_packets_per_s": 100}}, {"name": "wan"}])
    tenant.wan.send_packets(IP(src="192.0.2.1", dst="203.0.113.1") / UDP(sport=1, dport=1))
    prometheus.wait_for_value('zinnia_capacity_committed{name="gw1"}', 200)
    for name in ("zinnia_drops_total", "zinnia_backend_healthy"):
        prometheus.wait_for_value(f'{name}{{slice="{tenant.spec["name"]}"}}', 1)
    text = read_url(f"{cluster.url}/metrics", cluster.ssl_context)

    def check_metrics(metrics):
        return subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True,
                              check=False).returncode

    assert check_metrics(text) == 0
    assert check_metrics(text.replace("zinnia_packets_total", "zinnia_packets")) != 0
    names = set(re.findall(r"^zinnia_\w+", text, re.MULTILINE))
    assert set(re.findall(r"zinnia_\w+", (EXAMPLE_DIRECTORY / "alerts.yml").read_text())) <= names

    def get_rules():
        return [rule for group in prometheus.call_api("rules")["groups"] for rule in group["rules"]]

    wait_until(lambda: {rule["health"] for rule in get_rules()} == {"ok"}, "evaluated rules")


def test_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "check", "rules", EXAMPLE_DIRECTORY / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", pathlib.Path(__file__).parent / "alert_tests.yml"],
                   check=True)


def test_top_orders_by_load(cluster, create_slice):
    tenants = [create_slice({"meter": {}}) for _ in range(3)]
    for tenant, flow_count in zip(tenants, [5, 50, 20]):
        exchange_packets(tenant, range(1000, 1000 + flow_count))
    expected = [(f"{tenants[1].spec['name']}/edge", "50"),
                (f"{tenants[2].spec['name']}/edge", "20")]

    def get_rows():
        output = run_zinnia_json(cluster, "top", "--sort", "flows", "--limit", 2)
        assert len(output["switches"]) == 2
        return [(row["name"], row["flow_count"]) for row in output["vswitches"]]

    wait_until(lambda: get_rows() == expected, expected)
    assert re.search(rf"^{expected[0][0]} .* 50 ", run_zinnia(cluster, "top"), re.MULTILINE)
