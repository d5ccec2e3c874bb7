"""The sections of suite.py that use Linux hosts. Each measurement is a program of its own, because
it moves into private namespaces."""

import dataclasses
import json
import statistics
import subprocess
import sys

import run
from lab_sections import Session, Spec
from summary import Figure

# The rates of the comparison when the section `lossless` has not run.
DEFAULT_RATES = {"throughput": 4e6, "flow-setup": 1e6}
# The kernel's default net.netfilter.nf_conntrack_max is 262,144.
PEER_FLOW_COUNT = 100_000
PEER_NEW_FLOW_COUNT = 200_000
STREAM_HOLD_S = 3
# By the field of vxlan_router.py: Zinnia's figure, and the target for its ratio to Linux's.
VXLAN_FIGURES = {
    "tcp_gbit_s": (Figure("Eight TCP connections, Gbit/s"), Figure("Ratio", at_least=1)),
    "tcp_ping_ms": (Figure("Median ping beside them, ms", 5), None),
    "udp_mpps": (Figure("64-byte frames, M/s"), Figure("Ratio", at_least=4)),
    "bottleneck_gbit_s": (Figure("Goodput behind 200 Mbit/s, Gbit/s"),
                          Figure("Ratio", at_least=0.95)),
    "bottleneck_ping_ms": (Figure("Median ping behind 200 Mbit/s, ms"), Figure("Ratio", 2)),
}


def run_program(session: Session, name: str, *arguments: str) -> Spec | None:
    """Returns the JSON on the last line of the program's output, or records a failure."""
    result = subprocess.run(
        [sys.executable, "-B", run.ROOT / "benchmarks" / name, *arguments,
         "--binary-directory", session.options.binary_directory],
        stdout=subprocess.PIPE, text=True, check=False)
    print(name, *arguments, result.stdout, end="", file=sys.stderr)
    if result.returncode != 0:
        session.summary.failures.append(
            f"{' '.join([name, *arguments])}: exited with {result.returncode}")
        return None
    output: Spec = json.loads(result.stdout.splitlines()[-1])
    return output


def measure_attachments(session: Session) -> None:
    for uses_send_cpus in (False, True):
        arguments = ["--send-cpus"] * uses_send_cpus
        results = run_program(
            session, "attachments.py", "--json", *arguments, f"--runs={len(session.list_seeds(3))}",
            "--offloads", "on", *["off"] * session.options.full)
        for label, values in (results or {}).items():
            figure = Figure(label, at_least=5 if label == "tap-offloads-on TCP Gbit/s" else None)
            for value in values:
                session.summary.add_value(" ".join(["attachments", *arguments]), figure, value)


def measure_vxlan_router(session: Session) -> None:
    """Alternates the two systems, and compares their medians."""
    results: dict[str, list[Spec]] = {"linux": [], "zinnia": []}
    for _ in session.list_seeds(3):
        for system, runs in results.items():
            if result := run_program(session, "vxlan_router.py", system):
                runs.append(result)
    for field, (figure, ratio_figure) in VXLAN_FIGURES.items():
        linux_values, zinnia_values = ([item[field] for item in runs] for runs in results.values())
        for value in linux_values:
            session.summary.add_value("vxlan, linux", Figure(figure.label), value)
        for value in zinnia_values:
            session.summary.add_value("vxlan, zinnia", figure, value)
        if ratio_figure and linux_values and zinnia_values:
            session.summary.add_value(
                "vxlan, zinnia over linux", dataclasses.replace(ratio_figure, label=figure.label),
                statistics.median(zinnia_values) / statistics.median(linux_values))


def measure_vxlan_lanes(session: Session) -> None:
    """Alternates one lane and four, and compares their medians."""
    results: dict[str, list[Spec]] = {"1": [], "4": []}
    for _ in session.list_seeds(3):
        for lane_count, runs in results.items():
            if result := run_program(session, "vxlan_lanes.py", lane_count):
                runs.append(result)
    for field, label in (("tcp_gbit_s", "TCP, Gbit/s"), ("udp_mpps", "64-byte frames, M/s")):
        for lane_count, runs in results.items():
            for result in runs:
                session.summary.add_value(f"vxlan, lanes: {lane_count}", Figure(label),
                                          result[field])
        if all(results.values()):
            one_lane, four_lanes = (statistics.median(result[field] for result in runs)
                                    for runs in results.values())
            session.summary.add_value("vxlan, four lanes over one", Figure(label, at_least=3),
                                      four_lanes / one_lane)


def measure_kernel_path(session: Session, firewall: str, attachment: str,
                        workload: str = "packets") -> float | None:
    """Returns the packets or new flows per second of CPU time."""
    is_steady = workload == "packets"
    result = run_program(
        session, "kernel_path.py", firewall, f"--attachment={attachment}", f"--workload={workload}",
        f"--flow-count={PEER_FLOW_COUNT if is_steady else PEER_NEW_FLOW_COUNT}")
    if result is None:
        return None
    count = result["packet_count" if is_steady else "flow_count"]
    session.summary.add_value(
        f"{firewall}, {attachment}", Figure(f"M {workload}/s, however many cores"),
        count / result["duration_s"] / 1e6)
    return float(count / result["cpu_s"])


def measure_stream(session: Session, name: str, rate: float, seed: int) -> float | None:
    """Returns the packets or new flows per second of the CPU time of all switches and gateways."""
    scenario = run.load_scenario(name, run.Overrides(
        hold_s=STREAM_HOLD_S, rate=rate, cpus_per_switch=1))
    report = session.run_scenario(name, scenario, seed)
    group = f"{name} at {rate / 1e6:.2f}M/s"
    if not session.summary.accept_report(group, report):
        return None
    for label, field in [("median", "one_way_p50_us"), ("p99", "one_way_p99_us")]:
        session.summary.add_value(group, Figure(f"One-way {label}, ms"),
                                  report["steady"][field] / 1e3)
    packet_rate = float(report["steady"]["packets_per_total_core_s"])
    # A flow of flow-setup.yaml has three packets.
    return packet_rate / 3 if name == "flow-setup" else packet_rate


def add_comparison(session: Session, group: str, peer_rate: float | None,
                   zinnia_rate: float | None, min_ratio: float | None = None) -> None:
    if peer_rate is not None and zinnia_rate is not None:
        session.summary.add_value(group, Figure("Peer, M/s per core"), peer_rate / 1e6)
        session.summary.add_value(group, Figure("Zinnia, M/s per core"), zinnia_rate / 1e6)
        session.summary.add_value(group, Figure("Ratio", at_least=min_ratio),
                                  zinnia_rate / peer_rate)


def measure_peer(session: Session) -> None:
    """Alternates the two sides, so that each ratio comes from neighboring measurements."""
    rates = DEFAULT_RATES | session.lossless_rates
    for seed in session.list_seeds(3):
        veth_rate = measure_kernel_path(session, "nftables", "tap")
        for rate, min_ratio in [(rates["throughput"], 4), (1e6, 2)]:
            add_comparison(session, f"packets, stream at {rate / 1e6:.2f}M/s", veth_rate,
                           measure_stream(session, "throughput", rate, seed), min_ratio)
        add_comparison(session, "packets, TAP", veth_rate,
                       measure_kernel_path(session, "zinnia", "tap"))
        add_comparison(session, "packets, VXLAN", measure_kernel_path(session, "nftables", "vxlan"),
                       measure_kernel_path(session, "zinnia", "vxlan"), 1)
        add_comparison(session, f"new flows, stream at {rates['flow-setup'] / 1e6:.2f}M/s",
                       measure_kernel_path(session, "nftables", "tap", "new-flows"),
                       measure_stream(session, "flow-setup", rates["flow-setup"], seed), 4)
