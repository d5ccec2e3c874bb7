#!/usr/bin/python3
"""Runs one host's share of a scenario. Run the same command on every host; see docs/lab.md."""

import argparse
import json
import os
import pathlib
import resource
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from typing import Any

from host_layout import API_PORT, RESULTS_PORT, SIDES, HostLayout, Region
from host_samples import SAMPLE_INTERVAL_S, parse_samples, write_samples
from operation_table import format_table

RESULTS_TIMEOUT_S = 600
SAMPLES_TIMEOUT_S = 30


def write_documents(path: pathlib.Path, documents: list[dict[str, Any]]) -> None:
    path.write_text("\n---\n".join(map(json.dumps, documents)))


def start_child(arguments: list[str], log_path: pathlib.Path) -> subprocess.Popen[bytes]:
    """Starts a process that ends when this one does."""
    with log_path.open("wb") as log:
        return subprocess.Popen(["setpriv", "--pdeathsig", "TERM", "--", *arguments],
                                stdout=log, stderr=log)


def serve_daemons(layout: HostLayout, options: argparse.Namespace) -> int:
    directory: pathlib.Path = layout.directory / options.host
    (directory / "tls").mkdir(parents=True)

    def issue_certificate(role: str, name: str) -> str:
        path = str(directory / "tls" / name)
        subprocess.run(["zinnia", "pki", "issue", role, name, path, "--ca", options.ca,
                        *(["--host", options.host] if role == "controller" else [])],
                       check=True, stdout=subprocess.DEVNULL)
        return path

    write_documents(directory / "slices.yaml", layout.list_slices())
    write_documents(directory / "config.yaml", [{
        "endpoints": layout.list_controller_endpoints(API_PORT),
        "tls_directory": issue_certificate("operator", "benchmark")}])
    # A controller holds a connection from every switch.
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    children = {daemon.name: start_child(
        ["nice", "-n", str(daemon.nice_increment), f"zinnia-{daemon.role}", "--name", daemon.name,
         "--tls-directory", issue_certificate(daemon.role, daemon.name), *daemon.options],
        directory / f"{daemon.name}.log") for daemon in layout.list_daemons(options.host)}
    print(f"started {len(children)} daemons; logs are in {directory}", flush=True)
    threading.Thread(target=write_samples, args=(directory,), daemon=True).start()
    names_by_process_id = {child.pid: name for name, child in children.items()}
    while names_by_process_id:
        process_id, status = os.wait()
        print(f"{names_by_process_id.pop(process_id)} ended with exit code "
              f"{os.waitstatus_to_exitcode(status)}", flush=True)
    return 1


def generate_traffic(layout: HostLayout, options: argparse.Namespace) -> bytes:
    """Returns the TrafficResults of this host's generators, or nothing if one of them failed."""
    directory: pathlib.Path = layout.directory / options.host
    write_documents(directory / "traffic.yaml",
                    layout.list_traffic(options.host, options.rate_factor))
    children = {side: start_child(
        ["zinnia-lab", "generate", str(directory / "traffic.yaml"), "--side", f"{side}s",
         "--output", str(directory / f"{side}s.bin"), *options.generate_options],
        directory / f"{side}s.log")
        for side in SIDES if (options.host, side) in layout.list_generators()}
    failed_sides = [side for side, child in children.items() if child.wait() != 0]
    for side in failed_sides:
        print((directory / f"{side}s.log").read_text(), end="", file=sys.stderr)
    # Concatenation merges serialized protobuf messages.
    return b"" if failed_sides else b"".join((directory / f"{side}s.bin").read_bytes()
                                             for side in children)


def send_results(results: bytes, host: str, checker_host: str) -> None:
    """A generator that fails at once can be here before `checker_host` listens."""
    deadline = time.monotonic() + RESULTS_TIMEOUT_S
    while True:
        try:
            with socket.create_connection((checker_host, RESULTS_PORT), RESULTS_TIMEOUT_S,
                                          (host, 0)) as connection:
                connection.sendall(results)
            return
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def receive_results(listener: socket.socket, hosts: set[str], path_prefix: pathlib.Path,
                    timeout_s: float) -> dict[str, pathlib.Path]:
    """Returns the file of each host that has answered. Stops after `timeout_s` of silence."""
    paths: dict[str, pathlib.Path] = {}
    listener.settimeout(timeout_s)
    while len(paths) < len(hosts):
        try:
            connection, (host, _) = listener.accept()
        except TimeoutError:
            print(f"no answer from {', '.join(sorted(hosts - paths.keys()))}", file=sys.stderr)
            break
        connection.settimeout(timeout_s)
        with connection, connection.makefile("rb") as source:
            if host in hosts:
                paths[host] = pathlib.Path(f"{path_prefix}-{host}.bin")
                with paths[host].open("wb") as destination:
                    shutil.copyfileobj(source, destination)
    return paths


def run_traffic(layout: HostLayout, options: argparse.Namespace) -> int:
    """The first host with a generator receives every result and prints the verdict."""
    hosts = {host for host, _ in layout.list_generators()}
    checker_host = next(host for host in options.switch_hosts if host in hosts)
    if options.host not in hosts:
        return 0
    # This may start before `serve` does.
    directory: pathlib.Path = layout.directory / options.host
    directory.mkdir(parents=True, exist_ok=True)
    if options.host != checker_host:
        results = generate_traffic(layout, options)
        send_results(results, options.host, checker_host)
        return 0 if results else 1
    with socket.create_server((checker_host, RESULTS_PORT), backlog=len(hosts)) as listener:
        own_path = directory / f"results-{checker_host}.bin"
        own_path.write_bytes(generate_traffic(layout, options))
        paths = receive_results(listener, hosts - {checker_host}, directory / "results",
                                RESULTS_TIMEOUT_S)
    complete_paths = [path for path in (own_path, *paths.values()) if path.stat().st_size > 0]
    is_partial = len(complete_paths) < len(hosts)
    exit_code = subprocess.call(["zinnia-lab", "check", *complete_paths,
                                 *(["--partial"] if is_partial else []),
                                 "--report", directory / "report.json"])
    return 2 if is_partial else exit_code


def print_table(layout: HostLayout, options: argparse.Namespace) -> int:
    """The first controller host receives the samples of every host and prints the table."""
    directory: pathlib.Path = layout.directory / options.host
    # The last sample must follow the operation's end.
    time.sleep(2 * SAMPLE_INTERVAL_S)
    own_samples = (directory / "samples.jsonl").read_text()
    if options.host != options.controller_hosts[0]:
        send_results(own_samples.encode(), options.host, options.controller_hosts[0])
        return 0
    hosts = {*options.switch_hosts, *options.controller_hosts} - {options.host}
    with socket.create_server((options.host, RESULTS_PORT), backlog=len(hosts)) as listener:
        paths = receive_results(listener, hosts, directory / "samples", SAMPLES_TIMEOUT_S)
    texts = {host: paths[host].read_text() if host in paths else "" for host in hosts}
    operation = json.loads(subprocess.check_output(
        ["zinnia", "get", "operation", options.operation_id, "-o", "json"],
        env={**os.environ, "ZINNIA_CONFIG": str(directory / "config.yaml")}))
    print(format_table(operation, layout.hosts_by_switch, {
        host: parse_samples(text) for host, text in {**texts, options.host: own_samples}.items()}),
        end="")
    return 0


def parse_options() -> argparse.Namespace:
    def resolve_hosts(text: str) -> list[str]:
        return [socket.gethostbyname(name) for name in text.split(",")]

    def parse_region(text: str) -> Region:
        site_pattern, _, hosts = text.rpartition("=")
        return Region(resolve_hosts(hosts), site_pattern or "*")

    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.add_argument("--scenario", required=True)
    parser.add_argument("--switch-hosts", type=parse_region, required=True, action="append",
                        metavar="[SITE_PATTERN=]HOST,...", dest="regions",
                        help="repeat it for each region")
    parser.add_argument("--controller-hosts", type=resolve_hosts, required=True, metavar="HOST,...")
    parser.add_argument("--host", type=socket.gethostbyname, required=True, help="this host")
    parser.add_argument("--directory", type=pathlib.Path, required=True,
                        help="for sockets, logs and data; the same short path on every host")
    commands = parser.add_subparsers(required=True)
    serve = commands.add_parser("serve", help="run this host's daemons until SIGTERM")
    serve.add_argument("--ca", required=True, help="a copy of the output of `zinnia pki init`")
    serve.set_defaults(command=serve_daemons)
    traffic = commands.add_parser("traffic", help="run this host's generators, with the further "
                                  "options of `zinnia-lab generate`")
    traffic.add_argument("--rate-factor", type=float, default=1,
                         help="multiplies each tenant's packets_per_s")
    traffic.set_defaults(command=run_traffic)
    table = commands.add_parser("table", help="show where a finished operation's time went")
    table.add_argument("operation_id")
    table.set_defaults(command=print_table)
    options, other_arguments = parser.parse_known_args()
    options.switch_hosts = [host for region in options.regions for host in region.hosts]
    options.generate_options = other_arguments
    if options.generate_options and options.command is not run_traffic:
        parser.error(f"unrecognized arguments: {' '.join(options.generate_options)}")
    if options.host not in options.switch_hosts + options.controller_hosts:
        parser.error(f"--host {options.host} is in neither --switch-hosts nor --controller-hosts")
    return options


def main() -> int:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    options = parse_options()
    try:
        scenario = json.loads(subprocess.check_output(["zinnia-lab", "expand", options.scenario]))
        return int(options.command(HostLayout(scenario, options.regions,
                                              options.controller_hosts,
                                              options.directory.absolute()), options))
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"{sys.argv[0]}: {error}")


if __name__ == "__main__":
    sys.exit(main())
