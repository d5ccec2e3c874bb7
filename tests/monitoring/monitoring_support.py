"""Runs `zinnia` against the test cluster."""

import json
import os
import pathlib
import subprocess

import yaml
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, start_child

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
