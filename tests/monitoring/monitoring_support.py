"""Runs `zinnia` against the test cluster."""

import contextlib
import json
import os
import pathlib
import re
import signal
import subprocess
import urllib.request

import yaml
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, start_child, wait_until

BINARY_DIRECTORY = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"])
FIREWALL = {"firewall": {"rules": [
    {"name": "egress", "action": "ACTION_ALLOW", "from": "inside"}]}}
NAT = {"nat": {"pool": ["203.0.113.1"], "ports": "2000-2999"}}


def make_request(port):
    return IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=port, dport=7000)


def get_endpoints(cluster):
    return yaml.safe_load((cluster.directory / "zinnia" / "lab.yaml").read_text())["endpoints"]


def start_zinnia(cluster, *arguments, endpoint=None):
    command = [BINARY_DIRECTORY / "zinnia", "--endpoints", endpoint or cluster.endpoint,
               *map(str, arguments)]
    return start_child(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def run_zinnia(cluster, *arguments, exit_code=0, endpoint=None):
    """Returns the standard output, or the standard error if `exit_code` is not zero."""
    process = start_zinnia(cluster, *arguments, endpoint=endpoint)
    output, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == exit_code, error_output
    return error_output if exit_code else output


def run_zinnia_json(cluster, *arguments):
    return json.loads(run_zinnia(cluster, "-o", "json", *arguments))


@contextlib.contextmanager
def pause_daemons(cluster, names):
    process_ids = [cluster.find_process(name)[0] for name in names]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until(lambda: all(") T " in path.read_text() for process_id in process_ids for path
                               in pathlib.Path(f"/proc/{process_id}/task").glob("*/stat")),
                   "every thread is stopped")
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def restart_without_first_controller(cluster, name):
    arguments = cluster.kill_switch(name)
    index = arguments.index("--controllers") + 1
    arguments[index] = arguments[index].partition(",")[2]
    cluster.launch_switch(name, arguments)
    wait_until(lambda: any((event["type"], event["switch_name"]) == ("SwitchRestarted", name)
                           for event in cluster.call_api("GET", "events")["events"]),
               f"{name} has registered")


def sum_metric(cluster, pattern):
    """Returns the sum of the first controller's series whose name and labels match `pattern`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=cluster.ssl_context))
    with opener.open(f"{cluster.url}/metrics", timeout=TIMEOUT_S) as response:
        return sum(map(float, re.findall(rf"{pattern} (\S+)", response.read().decode())))
