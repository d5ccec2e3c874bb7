"""Runs one audit client until SIGTERM, and writes its record to a directory."""
import argparse
import json
import multiprocessing
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_client import ApiClient
from layout import Layout, Tenant, build_slice_spec, get_tap_name, load_layout
from operations import poll_slices, run_consolidations, run_drains, run_moves, run_updates
from ports import create_tap_device
from records import INSIDE, OUTSIDE, JsonLog
from tenant_traffic import TenantTraffic

SETUP_TIMEOUT_S = 120


def create_slices(api: ApiClient, layout: Layout, tenants: list[Tenant]) -> None:
    switch_count = len(layout.select_machines("host") + layout.select_machines("gateway"))
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while api.call_any("GET", "/status")[1]["connected_switch_count"] < switch_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"fewer than {switch_count} switches after {SETUP_TIMEOUT_S} s")
        time.sleep(0.1)
    for tenant in tenants:
        if tenant.kind == "tap":
            for side in (INSIDE, OUTSIDE):
                create_tap_device(get_tap_name(tenant, side))
        spec = build_slice_spec(layout, tenant)
        # The replica that answers may not yet have a connection from every switch.
        while (answer := api.call_any("PUT", f"/slices/{tenant.name}", spec))[0] >= 400:
            if answer[0] != 409 or time.monotonic() > deadline:
                raise RuntimeError(f"slice {tenant.name} was refused: {answer}")
            time.sleep(0.1)
    if not api.wait_until_protected({tenant.name for tenant in tenants}, SETUP_TIMEOUT_S):
        raise TimeoutError(f"the slices are not protected after {SETUP_TIMEOUT_S} s")


def save_flows(api: ApiClient, tenant: Tenant, directory: Path) -> None:
    flows, cursor = [], None
    while cursor != "0":
        path = f"/slices/{tenant.name}/flows?limit=5000&cursor={cursor or 0}"
        page = api.call_any("GET", path)[1]
        flows += page["flows"]
        cursor = page["next_cursor"]
    (directory / f"{tenant.name}.flows.json").write_text(json.dumps(flows))
    api.call_any("GET", f"/slices/{tenant.name}/statistics")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("name", help="the client's machine in the layout")
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--tls-directory", type=Path, help="an administrator's credentials")
    arguments = parser.parse_args()
    layout, directory = load_layout(arguments.layout), arguments.record_directory / arguments.name
    directory.mkdir(parents=True)
    tenants = [tenant for tenant in layout.tenants if tenant.client == arguments.name]
    api = ApiClient(layout, JsonLog(directory / "api.jsonl"), arguments.tls_directory)
    create_slices(api, layout, tenants)

    stop_traffic, stop_operations = multiprocessing.Event(), threading.Event()
    processes = [
        multiprocessing.Process(
            target=TenantTraffic(layout, tenant, directory / f"{tenant.name}.packets").run,
            args=(stop_traffic,), daemon=True)
        for tenant in tenants]
    for process in processes:
        process.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    with ThreadPoolExecutor(2 * len(tenants) + len(api.controllers) + 2) as pool:
        tasks = [pool.submit(run_moves, api, tenant, stop_operations) for tenant in tenants]
        tasks += [pool.submit(poll_slices, api, name, stop_operations) for name in api.controllers]
        tasks += [pool.submit(run_updates, api, layout, tenant, stop_operations)
                  for tenant in tenants]
        tasks.append(pool.submit(run_consolidations, api, layout.consolidations.get(arguments.name),
                                 stop_operations))
        tasks.append(pool.submit(run_drains, api, layout.drains.get(arguments.name, []),
                                 layout.drain_interval_s, stop_operations))
        signal.sigwait({signal.SIGTERM})
        stop_operations.set()
    # The checker reports a slice that the last answer shows as unprotected.
    api.wait_until_protected({tenant.name for tenant in tenants}, SETUP_TIMEOUT_S)
    stop_traffic.set()
    for process in processes:
        process.join()
    with ThreadPoolExecutor(len(tenants)) as pool:
        tasks += [pool.submit(save_flows, api, tenant, directory) for tenant in tenants]
    for task in tasks:
        task.result()


if __name__ == "__main__":
    main()
