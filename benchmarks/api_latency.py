#!/usr/bin/python3
"""Times the commands and API requests of an operator, on a running cluster with a slice."""

import argparse
import functools
import http.client
import json
import os
import pathlib
import ssl
import statistics
import subprocess
import time
from typing import Callable

import yaml


def run_command(command: str) -> bytes:
    result = subprocess.run(["zinnia", *command.split()], capture_output=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"zinnia {command}: {result.stderr.decode()}")
    return result.stdout


def send_request(endpoint: str, context: ssl.SSLContext, request: str) -> bytes:
    """`request` is METHOD PATH [BODY]. Each has a connection of its own."""
    method, path, *body = request.split(" ", 2)
    connection = http.client.HTTPSConnection(endpoint, context=context)
    connection.request(method, path, "".join(body) or None, {"Content-Type": "application/json"})
    response = connection.getresponse()
    reply = response.read()
    connection.close()
    if response.status != 200:
        raise RuntimeError(f"{request}: {response.status} {reply.decode()}")
    return reply


def print_timing(title: str, call: Callable[[], bytes], repeat_count: int) -> None:
    durations_ms = []
    for _ in range(repeat_count):
        start = time.monotonic()
        size = len(call())
        durations_ms.append(1e3 * (time.monotonic() - start))
    print(f"{statistics.median(durations_ms):9.0f} {max(durations_ms):7.0f} {size / 1e3:8.1f}",
          title, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=pathlib.Path, help="the file with the endpoints of `zinnia`")
    parser.add_argument("--repeat", type=int, default=9)
    options = parser.parse_args()
    os.environ["ZINNIA_CONFIG"] = str(options.config)
    config = yaml.safe_load(options.config.read_text())
    tls_directory = pathlib.Path(config["tls_directory"])
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    call_api = functools.partial(send_request, config["endpoints"][0], context)
    largest = max(json.loads(call_api("GET /v1/slices"))["slices"],
                  key=lambda view: sum(int(item["flow_count"]) for item in view["vswitches"]))
    name, primary = largest["name"], largest["vswitches"][0]["primary"]

    print("median ms  max ms       kB")
    for command in ("status", "get switches", "get slices", "get moves", "get operations",
                    f"describe slice {name}", f"describe switch {primary}", "top", "events",
                    f"flows {name}", "consolidate --dry-run"):
        print_timing(f"zinnia {command}", functools.partial(run_command, command), options.repeat)
    for request in ("GET /v1/status", "GET /v1/switches", "GET /v1/slices", "GET /v1/moves",
                    "GET /v1/moves?limit=100", "GET /v1/operations",
                    "GET /v1/operations?limit=100", f"GET /v1/slices/{name}",
                    f"GET /v1/slices/{name}/statistics", f"GET /v1/slices/{name}/flows",
                    'POST /v1/operations {"consolidate": {}, "dry_run": true}', "GET /metrics"):
        print_timing(request, functools.partial(call_api, request), options.repeat)


if __name__ == "__main__":
    main()
