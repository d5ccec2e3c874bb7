"""Checks one client's record against the promises. Exits with 1 if it finds a violation."""
import argparse
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from api_checker import ApiChecker
from fault_history import Fault, TenantFaults, count_faults, remove_implied_silences
from layout import Layout, Tenant, load_layout
from packet_checker import PacketChecker
from records import read_events, read_json_lines
from verdict import Verdict


def check_tenant(tenant: Tenant, faults: TenantFaults, directory: Path) -> Verdict:
    checker = PacketChecker(tenant, faults)
    checker.check_events(read_events(directory / f"{tenant.name}.packets"))
    flows_path = directory / f"{tenant.name}.flows.json"
    checker.check_flows(json.loads(flows_path.read_text()) if flows_path.exists() else [])
    return checker.verdict


def check_record(layout: Layout, client: str, directory: Path, log_directory: Path) -> Verdict:
    calls = read_json_lines(directory / "api.jsonl")
    other_calls = [call for path in log_directory.rglob("*.calls.jsonl")
                   for call in read_json_lines(path)]
    logged_faults = [Fault(**entry) for path in log_directory.rglob("*.faults.jsonl")
                     for entry in read_json_lines(path)]
    faults = remove_implied_silences(logged_faults)
    checker = ApiChecker(layout, client, calls, faults)
    with ProcessPoolExecutor() as pool:
        tasks = [pool.submit(check_tenant, tenant,
                             TenantFaults(layout, tenant, faults, calls + other_calls), directory)
                 for tenant in layout.tenants if tenant.client == client]
        checker.check_calls(other_calls)
    for task in tasks:
        checker.verdict.merge(task.result())
    checker.verdict.counts.update(count_faults(faults))
    return checker.verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("name", help="the client's machine in the layout")
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("log_directory", type=Path, help="holds every machine's fault log")
    arguments = parser.parse_args()
    verdict = check_record(load_layout(arguments.layout), arguments.name,
                           arguments.record_directory, arguments.log_directory)
    print("counts:", json.dumps(verdict.counts, sort_keys=True))
    print("violations:", json.dumps(verdict.violations, sort_keys=True))
    print(*verdict.examples, sep="\n")
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    main()
