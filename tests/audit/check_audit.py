"""Checks the clients' records against the promises. Exits with 1 if it finds a violation."""
import argparse
import bisect
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from api_checker import ApiChecker
from fault_history import Fault, TenantFaults, count_faults, remove_implied_silences
from injections import (Injection, list_unobserved_injections, remove_single_host_faults,
                        select_injected_faults)
from layout import Layout, Tenant, load_layout
from packet_checker import PacketChecker
from placement_history import PlacementHistory
from records import read_events, read_json_lines
from verdict import Verdict, get_time_bucket


def check_tenant(layout: Layout, tenant: Tenant, faults: list[Fault], placements: PlacementHistory,
                 directory: Path) -> Verdict:
    checker = PacketChecker(tenant, TenantFaults(layout, tenant, faults, placements))
    checker.check_events(read_events(directory / f"{tenant.name}.packets"))
    flows_path = directory / f"{tenant.name}.flows.json"
    checker.check_flows(json.loads(flows_path.read_text()) if flows_path.exists() else [])
    return checker.verdict


def read_faults(log_directory: Path) -> list[Fault]:
    return remove_implied_silences([Fault(**entry) for path in log_directory.rglob("*.faults.jsonl")
                                    for entry in read_json_lines(path)])


def check_faults(observed: list[Fault], injections: list[Injection]) -> Verdict:
    verdict = Verdict(count_faults(select_injected_faults(observed, injections)))
    for fault in observed:
        if fault.kind == "exit":
            verdict.add_violation("program_exited", str(fault))
        elif not any(injection.explains(fault) for injection in injections):
            verdict.counts[f"uninjected {fault.kind}"] += 1
    for injection in list_unobserved_injections(observed, injections):
        verdict.add_violation("injection_unobserved", str(injection))
    return verdict


def check_records(layout: Layout, record_directory: Path, log_directory: Path,
                  injections: list[Injection], clients: list[str]) -> Verdict:
    """Checks the records of `clients`, and needs the API calls of every client."""
    calls_by_client = {client.name: read_json_lines(record_directory / client.name / "api.jsonl")
                       for client in layout.select_machines("client")}
    calls_by_client["injectors"] = [call for path in log_directory.rglob("*.requests.jsonl")
                                    for call in read_json_lines(path)]
    all_calls = [call for calls in calls_by_client.values() for call in calls]
    observed = read_faults(log_directory)
    faults = select_injected_faults(observed, injections)
    verdict = check_faults(observed, injections)
    blocking_faults = select_injected_faults(observed,
                                             remove_single_host_faults(layout, injections))
    with ProcessPoolExecutor(len(layout.tenants)) as pool:
        tasks = [pool.submit(check_tenant, layout, tenant, blocking_faults,
                             PlacementHistory(tenant, all_calls), record_directory / tenant.client)
                 for tenant in layout.tenants if tenant.client in clients]
        for client in clients:
            checker = ApiChecker(layout, client, calls_by_client[client], faults)
            checker.check_calls([call for name, other_calls in calls_by_client.items()
                                 if name != client for call in other_calls])
            verdict.merge(checker.verdict)
    for task in tasks:
        verdict.merge(task.result())
    return verdict


def print_timeline(verdict: Verdict, injections: list[Injection]) -> None:
    """Prints the raw losses and the worst delay from just before each fault to the next."""
    starts = [get_time_bucket(injection.start - 0.2) for injection in injections]
    rows = [(Counter(), Counter()) for _ in range(len(injections) + 1)]
    for (bucket, tenant), count in verdict.losses.items():
        rows[bisect.bisect_right(starts, bucket)][0][tenant] += count
    for (bucket, tenant), delay_s in verdict.worst_delays_s.items():
        delays_ms = rows[bisect.bisect_right(starts, bucket)][1]
        delays_ms[tenant] = max(delays_ms[tenant], round(delay_s * 1000))
    for fault, (losses, delays_ms) in zip([{}, *map(vars, injections)], rows):
        print("timeline:", json.dumps({**fault, "lost": losses, "worst_delay_ms": delays_ms}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("record_directory", type=Path, help="holds one directory for each client")
    parser.add_argument("log_directory", type=Path, help="holds every machine's logs")
    parser.add_argument("clients", nargs="+", help="the clients whose records to check")
    arguments = parser.parse_args()
    injections = sorted((Injection(**entry)
                         for path in arguments.log_directory.rglob("*.injections.jsonl")
                         for entry in read_json_lines(path)), key=lambda fault: fault.start)
    verdict = check_records(load_layout(arguments.layout), arguments.record_directory,
                            arguments.log_directory, injections, arguments.clients)
    print_timeline(verdict, injections)
    print("counts:", json.dumps(verdict.counts, sort_keys=True))
    print("violations:", json.dumps(verdict.violations, sort_keys=True))
    print(*verdict.examples, sep="\n")
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    main()
