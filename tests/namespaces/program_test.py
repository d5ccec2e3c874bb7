"""The example programs between Linux hosts, each through a move, a failover and a replacement."""

import json
import pathlib
import re
import signal
import sys
import time

import namespace_lab as lab
from namespace_test_base import CURL, NamespaceTest, run_tests

EXAMPLE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "examples" / "programs"
INSIDE_HOST = "10.0.0.2"
OUTSIDE_HOSTS = ("192.0.2.11", "192.0.2.12")
MAX_TRAFFIC_S = 120

UNBOUND_CONFIG = f"""server:
  interface: {INSIDE_HOST}
  access-control: 192.0.2.0/24 allow
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  module-config: iterator
  local-zone: "." static
  local-data: "example.test. A 192.0.2.99"
"""
ECHO_SERVER = f"""
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("{OUTSIDE_HOSTS[0]}", 7))
while True:
    server.sendto(*server.recvfrom(2000))
"""
# Sends one packet at a time until the file in its argument exists, and expects each echo. Debian's
# interpreter is the one that has Scapy.
BASE_STATION = f"""
import os, socket, sys, time
from scapy.contrib.gtp import GTP_U_Header
from scapy.layers.inet import IP, UDP
station = socket.socket(type=socket.SOCK_DGRAM)
station.bind(("{INSIDE_HOST}", 2152))
station.settimeout({MAX_TRAFFIC_S})
for count in range(1, 100 * {MAX_TRAFFIC_S}):
    payload = os.urandom(count % 1200)
    request = IP(src="10.45.0.2", dst="{OUTSIDE_HOSTS[0]}") / UDP(sport=1000, dport=7) / payload
    station.sendto(bytes(GTP_U_Header(teid=1001, gtp_type=255) / request), ("10.0.1.1", 2152))
    assert station.recv(2000)[8 + 28:] == payload
    if os.path.exists(sys.argv[1]):
        break
    time.sleep(0.01)
print(count)
"""


class ProgramTest(NamespaceTest):
    """Each test has a cluster of its own, because it kills a switch."""

    def create_example(self, name: str) -> None:
        """Puts the example's vswitch between the hosts `inside` and `outside`."""
        self.inside, self.outside = (self.host_class("tap", self.host_cpus) for _ in range(2))
        example = self.cluster.run_cli("validate", "-f",
                                       str(EXAMPLE_DIRECTORY / f"{name}.yaml"))["slices"][0]
        self.spec = lab.create_path(self.cluster, "tenant", self.inside, self.outside, [],
                                    has_offloads=False)
        vswitch = example["vswitches"][0]
        self.spec["vswitches"][0].update({key: vswitch[key] for key in ("functions", "sharding")
                                          if key in vswitch})
        self.spec["limits"] = example["limits"]
        self.program = vswitch["functions"][0]["program"]
        self.cluster.apply_slice(self.spec)

    def move_fail_and_replace(self, source_name: str) -> None:
        self.cluster.run_cli("move", "tenant", "--to", "s4")
        self.cluster.run_cli("wait", "slices")
        self.cluster.kill_switch("s4")
        lab.wait_until(lambda: self.get_primary() != "s4", "failover")
        # The same program behind another entry function is another module.
        source_path = self.directory / source_name
        source_path.write_text(f'#include "{EXAMPLE_DIRECTORY / source_name}"\n'
                               'SEC("xdp") int run_again(struct xdp_md* context) {\n'
                               f'  return {self.function_name}(context) & 7;\n}}\n')
        del self.program["module"]
        self.program.update(file=str(source_path), function="run_again")
        self.cluster.apply_slice(self.spec)

    def get_primary(self) -> str:
        view = self.cluster.run_cli("get", "slice", "tenant")["vswitches"][0]
        return (view.get("shards") or [view])[0]["primary"]

    def read_entries(self, table: str) -> dict[str, dict[str, str]]:
        entries = self.cluster.run_cli("program", "entries", "tenant", "--map", table)["entries"]
        return {entry["key"]: dict(field.split("=") for field in entry["value"].split())
                for entry in entries}


class GtpTest(ProgramTest):
    function_name = "terminate_tunnels"

    def test_tshark_counts_what_the_session_counts(self) -> None:
        self.create_example("gtp_u")
        self.start_process(self.outside, "echo", sys.executable, "-c", ECHO_SERVER)
        self.outside.wait_for_listener(7)
        capture_path, stop_path = self.directory / "tunnel.pcap", self.directory / "stop"
        capture = self.start_process(self.inside, "tcpdump", "tcpdump -Z root --immediate-mode -U "
                                     "-i eth0 -w", str(capture_path), "udp port 2152")
        lab.wait_until(lambda: "listening" in (self.directory / "tcpdump.log").read_text(),
                       "capture")
        station = self.start_process(self.inside, "station", "/usr/bin/python3", "-c", BASE_STATION,
                                     str(stop_path))
        lab.wait_until(lambda: self.read_entries("usages"), "tunnel traffic")
        self.move_fail_and_replace("gtp_u.c")
        stop_path.touch()
        self.assertEqual(station.wait(lab.TIMEOUT_S), 0)
        count = int((self.directory / "station.log").read_text().split()[-1])

        def read_lengths(teid: int) -> list[int]:
            return list(map(int, lab.run_command(
                ["tshark", "-r", str(capture_path), "-Y", f"gtp.teid == {teid}", "-T", "fields",
                 "-e", "gtp.length"]).split()))

        lab.wait_until(lambda: len(read_lengths(2001)) == count, "complete capture")
        capture.terminate()
        self.assertEqual(self.read_entries("usages"), {"10.45.0.2": {
            "uplink_packets": str(count), "uplink_bytes": str(sum(read_lengths(1001))),
            "downlink_packets": str(count), "downlink_bytes": str(sum(read_lengths(2001)))}})


class SynProxyTest(ProgramTest):
    function_name = "proxy_handshakes"

    def test_curl_completes_during_a_flood_that_creates_no_entry(self) -> None:
        self.create_example("syn_proxy")
        self.start_process(self.inside, "http", sys.executable,
                           str(pathlib.Path(__file__).with_name("http_server.py")),
                           str(self.directory))
        self.inside.wait_for_listener(80)
        flood = self.start_process(
            self.outside, "flood", f"hping3 --quiet --syn --destport 80 --interval u1000 "
            f"--count {1000 * MAX_TRAFFIC_S} --spoof {OUTSIDE_HOSTS[1]} {INSIDE_HOST}")
        curl = f"{CURL} --interface {OUTSIDE_HOSTS[0]}"
        received_path, sent_path = self.directory / "received", self.directory / "sent"
        download = self.start_process(self.outside, "download", curl, "--output",
                                      str(received_path), f"http://{INSIDE_HOST}/stream/sent")
        lab.wait_until(sent_path.exists, "download")
        self.move_fail_and_replace("syn_proxy.c")
        (self.directory / "stop").touch()
        self.assertEqual(download.wait(lab.TIMEOUT_S), 0)
        self.assertEqual(received_path.read_bytes(), sent_path.read_bytes())
        self.outside.run_command(curl, "--upload-file", str(sent_path),
                                 f"http://{INSIDE_HOST}/copy")
        self.assertEqual((self.directory / "copy").read_bytes(), sent_path.read_bytes())
        lab.wait_until(lambda: int(self.read_entries("handshakes")["0"]["cookies_sent"]) > 1000,
                       "flood")
        flood.terminate()
        self.assertEqual([key.split()[0] for key in self.read_entries("connections")],
                         [f"client={OUTSIDE_HOSTS[0]}"] * 2)


class DnsTest(ProgramTest):
    function_name = "limit_queries"

    def test_dnsperf_gets_the_rate_and_another_source_loses_nothing(self) -> None:
        self.create_example("dns_rate_limit")
        (self.directory / "unbound.conf").write_text(UNBOUND_CONFIG)
        (self.directory / "queries").write_text("example.test A\n")
        self.start_process(self.inside, "unbound", "unbound -d -c",
                           str(self.directory / "unbound.conf"))
        self.inside.wait_for_listener(53)
        clients = [self.start_process(
            self.outside, host, f"dnsperf -s {INSIDE_HOST} -a {host} -Q {rate} -q 60000 -t 2 "
            f"-l {MAX_TRAFFIC_S} -d", str(self.directory / "queries"))
            for host, rate in zip(OUTSIDE_HOSTS, (400, 5))]
        lab.wait_until(lambda: len(self.read_entries("sources")) == 2, "queries")
        start_time = time.monotonic()
        self.move_fail_and_replace("dns_rate_limit.c")
        self.cluster.run_cli("split", "tenant", "--shards", "3")
        time.sleep(max(0, start_time + 10 - time.monotonic()))
        results = []
        for host, client in zip(OUTSIDE_HOSTS, clients):
            client.send_signal(signal.SIGINT)
            client.wait(lab.TIMEOUT_S)
            results.append({name: float(value) for name, value in re.findall(
                r"^ +(Queries \w+|Run time \(s\)): +([\d.]+)",
                (self.directory / f"{host}.log").read_text(), re.MULTILINE)})
        print(json.dumps(results), file=sys.stderr)
        expected_count = 20 + 100 * results[0]["Run time (s)"]
        self.assertAlmostEqual(results[0]["Queries completed"] / expected_count, 1, delta=0.02)
        self.assertEqual(results[1]["Queries lost"], 0)
        self.assertEqual(sorted(entry["dropped"] == "0"
                                for entry in self.read_entries("sources").values()), [False, True])


if __name__ == "__main__":
    run_tests()
