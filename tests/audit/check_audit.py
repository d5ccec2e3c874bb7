"""Checks the clients' records against the promises. Exits with 1 if it finds a violation."""
import argparse
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from api_checker import ApiChecker
from fault_history import Fault, TenantFaults, count_faults, remove_implied_silences
from injections import Injection, list_unobserved_injections, select_injected_faults
from layout import Layout, Tenant, load_layout
from packet_checker import PacketChecker
from placement_history import PlacementHistory
from records import read_events, read_json_lines
from verdict import Verdict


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
                  injections: list[Injection]) -> Verdict:
    calls_by_client = {client.name: read_json_lines(record_directory / client.name / "api.jsonl")
                       for client in layout.select_machines("client")}
    all_calls = [call for calls in calls_by_client.values() for call in calls]
    observed = read_faults(log_directory)
    faults = select_injected_faults(observed, injections)
    verdict = check_faults(observed, injections)
    with ProcessPoolExecutor(len(layout.tenants)) as pool:
        tasks = [pool.submit(check_tenant, layout, tenant, faults,
                             PlacementHistory(tenant, all_calls), record_directory / tenant.client)
                 for tenant in layout.tenants]
        for client, calls in calls_by_client.items():
            checker = ApiChecker(layout, client, calls, faults)
            checker.check_calls([call for name, other_calls in calls_by_client.items()
                                 if name != client for call in other_calls])
            verdict.merge(checker.verdict)
    for task in tasks:
        verdict.merge(task.result())
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("record_directory", type=Path, help="holds one directory for each client")
    parser.add_argument("log_directory", type=Path, help="holds every machine's fault log")
    parser.add_argument("injections", type=Path, help="the injector's record, as JSON lines")
    arguments = parser.parse_args()
    verdict = check_records(load_layout(arguments.layout), arguments.record_directory,
                            arguments.log_directory,
                            [Injection(**entry) for entry in read_json_lines(arguments.injections)])
    print("counts:", json.dumps(verdict.counts, sort_keys=True))
    print("violations:", json.dumps(verdict.violations, sort_keys=True))
    print(*verdict.examples, sep="\n")
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    main()
