"""Formats where an operation's time went, from its record and the samples of all hosts."""

import collections
import itertools
import math
import statistics
from collections.abc import Iterable
from typing import Any

from host_samples import CPU_FIELDS, Sample

BASELINE_S = 10

Move = dict[str, Any]
Row = tuple[str, str]
# Per second: cores by CPU field or by ROLE.FIELD, and `sent_bytes`.
Rates = dict[str, float]


def format_quantiles(values: Iterable[float], *shares: float, unit: str = "s") -> str:
    ordered = sorted(values)
    return ", ".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.2f}" if ordered else "-"
                     for share in shares) + f" {unit}"


def compute_rates(samples: list[Sample], begin_s: float, end_s: float) -> Rates | None:
    """Uses the samples around the interval. Returns None if they do not cover it."""
    first = next((sample for sample in reversed(samples) if sample["time"] <= begin_s), None)
    last = next((sample for sample in samples if sample["time"] >= end_s), None)
    if first is None or last is None or first is last:
        return None
    duration_s = last["time"] - first["time"]
    rates: Rates = collections.defaultdict(float, {
        name: (last[name] - first[name]) / duration_s for name in (*CPU_FIELDS, "sent_bytes")})
    for process_id, process in last["processes"].items():
        former = first["processes"].get(process_id, {})
        for field in ("user", "system", "waiting", "busiest_thread"):
            rates[f"{process['role']}.{field}"] += (
                process[field] - former.get(field, 0)) / duration_s
    return rates


def list_new_switches(move: Move) -> set[str]:
    return ({move["target"], *move.get("backups", [])}
            - {move["source"], *move.get("former_backups", [])})


def list_move_rows(operation: dict[str, Any], moves: list[Move], hosts_by_switch: dict[str, str],
                   samples_by_host: dict[str, list[Sample]]) -> list[Row]:
    start_s = operation["created_at_s"]
    duration_s = operation["finished_at_s"] - start_s
    entry_counts: collections.Counter[str] = collections.Counter()
    host_ends_s: dict[str, float] = {}
    for move in sorted(moves, key=lambda move: float(move["finished_at_s"])):
        for name in list_new_switches(move):
            entry_counts[hosts_by_switch[name]] += int(move.get("entries_total", 0))
            host_ends_s[hosts_by_switch[name]] = move["finished_at_s"] - start_s
    byte_count = int(operation.get("estimated_bytes", 0))
    busiest_bytes = (byte_count * max(entry_counts.values(), default=0)
                     / max(entry_counts.total(), 1))
    peak_rate = max(((last["sent_bytes"] - first["sent_bytes"]) / (last["time"] - first["time"])
                     for samples in samples_by_host.values()
                     for first, last in itertools.pairwise(samples)), default=0)

    def format_phase(field: str) -> str:
        return format_quantiles((move[field] - start_s for move in moves), 0.5, 0.9, 1)

    def format_duration(begin: str, end: str) -> str:
        return format_quantiles((move[end] - move[begin] for move in moves), 0.5, 0.99)

    return [
        (f"Duration of {len(moves)} moves with {entry_counts.total():,} entries; its estimate",
         f"{duration_s:.2f}; {operation.get('estimated_duration_s', 0):.2f} s"),
        (f"Limit: the busiest host's {busiest_bytes / 1e6:.0f} MB before compression, at the "
         f"highest rate that a host has sent, {peak_rate * 8e-6:.0f} Mbit/s",
         f"{busiest_bytes / peak_rate:.2f} s" if peak_rate else "-"),
        ("Half, 90%, last: moves started", format_phase("started_at_s")),
        ("Copies complete", format_phase("armed_at_s")),
        ("Moves committed", format_phase("finished_at_s")),
        ("Hosts finished", format_quantiles(host_ends_s.values(), 0.5, 0.9, 1)),
        ("One move's median, slowest 1%: copy", format_duration("started_at_s", "armed_at_s")),
        ("From the complete copy to the recorded commit",
         format_duration("armed_at_s", "finished_at_s")),
        ("Pause of its packets", format_quantiles(
            (move["pause_s"] * 1e3 for move in moves if move.get("pause_s")), 0.5, 0.99,
            unit="ms")),
        ("Mean number of moves in progress",
         f"{sum(move['finished_at_s'] - move['started_at_s'] for move in moves) / duration_s:.1f}")]


def summarize_rates(hosts: list[Rates]) -> dict[str, float]:
    def sum_rates(*names: str) -> float:
        return sum(rates[name] for rates in hosts for name in names)

    process_names = [f"{role}.{field}" for role in ("switch", "generator", "controller", "etcd")
                     for field in ("user", "system")]
    return {
        "Cores of switches and gateways: user space": sum_rates("switch.user"),
        "System calls": sum_rates("switch.system"),
        "Their threads that waited for a core": sum_rates("switch.waiting"),
        "Generators": sum_rates("generator.user", "generator.system"),
        "Other processes and kernel work":
            sum_rates("user", "nice", "system", "irq", "softirq") - sum_rates(*process_names),
        "Taken by other virtual machines": sum_rates("steal"),
        "Idle": sum_rates("idle"),
        "Waiting for a disk": sum_rates("iowait"),
        "The busiest controller thread": max(rates["controller.busiest_thread"] for rates in hosts),
        "The busiest etcd": max(rates["etcd.user"] + rates["etcd.system"] for rates in hosts),
        "The median host sent, Mbit/s":
            statistics.median(rates["sent_bytes"] for rates in hosts) * 8e-6}


def format_table(operation: dict[str, Any], hosts_by_switch: dict[str, str],
                 samples_by_host: dict[str, list[Sample]]) -> str:
    """`operation` is the JSON of a finished operation. The result is Markdown."""
    moves = [move for move in operation.get("moves", [])
             if move["state"] == "STATE_COMMITTED" and move.get("armed_at_s")]
    if not moves or not operation.get("finished_at_s"):
        raise ValueError(f"operation {operation['id']} is unfinished or has no committed move")
    start_s = operation["created_at_s"]
    end_s = sorted(move["finished_at_s"] for move in moves)[math.ceil(0.9 * len(moves)) - 1]
    rows = list_move_rows(operation, moves, hosts_by_switch, samples_by_host)
    rates_by_host = {}
    baselines = []
    for host, samples in samples_by_host.items():
        begin_s = max([start_s - BASELINE_S, *(sample["time"] for sample in samples[:1])])
        earlier_samples = [sample for sample in samples if sample["time"] <= start_s]
        baseline = earlier_samples and compute_rates(samples, begin_s, earlier_samples[-1]["time"])
        if baseline and (rates := compute_rates(samples, start_s, end_s)):
            rates_by_host[host] = rates
            baselines.append(baseline)
    rows.append(("Hosts with samples. Their figures are up to the 90%, and in parentheses before",
                 f"{len(rates_by_host)} of {len(samples_by_host)}"))
    if rates_by_host:
        before = summarize_rates(baselines)
        rows += [(name, f"{value:.2f} ({before[name]:.2f})")
                 for name, value in summarize_rates(list(rates_by_host.values())).items()]
    moves_by_id = {move["id"]: move for move in moves}
    for last in operation.get("timing", {}).get("last_moves", []):
        names = list_new_switches(moves_by_id[last["id"]]) if last["id"] in moves_by_id else set()
        details = "".join(
            f"; {host} had {rates['idle']:.1f} idle cores and lost {rates['steal']:.1f}"
            for host in sorted({hosts_by_switch[name] for name in names})
            if (rates := rates_by_host.get(host)))
        rows.append((f"Last: {last['name']}", f"{last['committed_s']:.2f} s; {last['cause']}"
                                              f"{details}"))
    return "".join(f"| {name} | {value} |\n"
                   for name, value in [("Figure", "Measured"), ("---", "---"), *rows])
