"""Random rounds, each of one operation and one fault that strikes while it runs."""
import concurrent.futures
import itertools
import threading
import time
from typing import Callable, Sequence

from features.audit import Audit
from features.client import MAX_FRAME_LENGTH, Client
from features.cluster import wait_until
from features.faults import restore_store, restore_store_and_crash_host
from features.tenants import ATTACHMENT_NAMES, FeatureTenant
from features.updates import Update

# About 44 MB, of which the client's and the gateway's sockets hold under 12.
BACKLOG_FRAME_COUNT = 30_000
MIN_BACKLOG_BYTES = 20_000_000
PHASE_TIMEOUT_S = 2

RequestBuilder = Callable[[Audit, FeatureTenant], dict]
Fault = Callable[[Audit, str], None]


def build_move(audit: Audit, tenant: FeatureTenant) -> dict:
    """Moves one shard, one vswitch or the whole slice."""
    shard = audit.random.choice(audit.list_shards(tenant.name))["name"]
    return {"move": {"slice": tenant.name, "to": audit.random.choice(audit.cluster.hosts),
                     "vswitch": audit.random.choice([shard, shard, shard.partition(":")[0], ""])}}


def build_resharding(audit: Audit, tenant: FeatureTenant) -> dict:
    if not tenant.sharding or tenant.sharding["min_shards"] == tenant.sharding["max_shards"]:
        return build_move(audit, tenant)
    vswitch = audit.random.choice(audit.specs[tenant.name]["vswitches"])["name"]
    former_count = audit.count_shards(tenant.name, vswitch)
    count = audit.random.choice([count for count in range(1, tenant.sharding["max_shards"] + 1)
                                 if count != former_count])
    return {"split" if count > former_count else "merge": {
        "slice": tenant.name, "vswitch": vswitch, "shards": count}}


def build_attachment_move(audit: Audit, tenant: FeatureTenant) -> dict:
    index = audit.random.randrange(len(tenant.gateways))
    return {"move": {"slice": tenant.name, "vswitch": ATTACHMENT_NAMES[index],
                     "to": audit.random.choice(tenant.list_gateways(index))}}


def build_host_drain(audit: Audit, tenant: FeatureTenant) -> dict:
    host = audit.random.choice(audit.list_shards(tenant.name))["primary"]
    return {"drain": {"of": {"name": host}}}


def build_gateway_drain(audit: Audit, tenant: FeatureTenant) -> dict:
    return {"drain": {"of": {"name": audit.random.choice(tenant.list_all_gateways())}}}


def build_fleet_operation(audit: Audit, _tenant: FeatureTenant) -> dict:
    return {audit.random.choice(["consolidate", "spread", "rebalance"]): {}}


def select_host(audit: Audit, shards: list[dict], operation: dict) -> str:
    """Waits for a random phase of `operation`. Returns a source, target, primary or backup."""
    states = ["STATE_QUEUED", "STATE_COPYING", "STATE_ARMED"][:audit.random.randrange(3)]
    deadline = time.monotonic() + PHASE_TIMEOUT_S
    while (operation.get("state") == "STATE_RUNNING" and time.monotonic() < deadline
           and all(move["state"] in states for move in operation["moves"])):
        operation = audit.call_api("GET", f"/operations/{operation['id']}")
    move = audit.random.choice(operation.get("moves") or [{}])
    audit.verdict.counts[
        f"faults_when_{move.get('state', 'idle').removeprefix('STATE_').lower()}"] += 1
    shard = audit.random.choice(shards)
    candidates = [move.get("source"), move.get("target")] * 2 + [
        shard["primary"], shard["primary"], *shard["backups"][:1]]
    return audit.random.choice([name for name in candidates if name in audit.cluster.hosts])


def build_backlog(audit: Audit, client: Client) -> None:
    """Stops the servers' reader until the gateways' counters show a backlog inside the fabric."""
    def count_packets() -> tuple[int, int]:
        views = {view["name"]: view.get("statistics", {}) for view in audit.call_api(
            "GET", f"/slices/{client.tenant.name}/statistics")["endpoints"]}
        left_count = int(views.pop("servers").get("packets_out", 0))
        return sum(int(views.get(name, {}).get("packets_in", 0))
                   for name in ATTACHMENT_NAMES), left_count

    former_entered_count, former_left_count = count_packets()
    client.controls.is_server_stopped = True
    client.controls.burst_frame_count = BACKLOG_FRAME_COUNT
    wait_until(lambda: not client.controls.burst_frame_count, "end of the burst")
    entered_count, left_count = count_packets()
    frame_count = entered_count - former_entered_count - (left_count - former_left_count)
    audit.log_event(f"{client.tenant.name} has a backlog of {frame_count} frames")
    audit.verdict.counts["backlogs_above_20_mb"] += (
        frame_count * MAX_FRAME_LENGTH > MIN_BACKLOG_BYTES)
    threading.Timer(audit.random.uniform(1, 3), setattr,
                    (client.controls, "is_server_stopped", False)).start()


def stop_drained_switches(audit: Audit, request: dict, result: dict) -> None:
    """Kills the switches that a drain calls safe to stop, which exempts no loss."""
    for name in result.get("safe_to_stop", []):
        audit.log_event(f"restart of the drained switch {name}")
        audit.cluster.kill_process(name)
        audit.cluster.start_process(name)
        audit.verdict.counts["drained_switches_killed"] += 1
    audit.require_operation({"uncordon": request["drain"]["of"]})


def run_second_operation(audit: Audit, tenant: FeatureTenant) -> None:
    audit.run_operation(audit.random.choice([build_move, build_resharding])(audit, tenant))


def run_round(audit: Audit, build_request: RequestBuilder, fault: Fault,
              has_backlog: bool = False, update: Update | None = None) -> None:
    client = audit.random.choice(audit.clients)
    restores_store = fault in (restore_store, restore_store_and_crash_host)
    if restores_store:
        audit.call_api("POST", "/backup")
    if has_backlog:
        build_backlog(audit, client)
    shards = audit.list_shards(client.tenant.name)
    request = build_request(audit, client.tenant)
    if audit.random.random() < 0.3:
        request["copy_bytes_per_s"] = 1_000_000
    operation = audit.start_operation(request)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(update or (lambda *_: None), audit, client.tenant)
        host = select_host(audit, shards, operation)
        if "id" in operation and audit.random.random() < 0.1:
            audit.cluster.api.call_any("POST", f"/operations/{operation['id']}/cancel")
        audit.log_event(f"fault {fault.__name__}, host {host}")
        fault(audit, host)
        future.result()
    audit.verdict.counts.update(["faults", f"fault_{fault.__name__}"])
    result = audit.finish_operation(operation)
    if restores_store:
        audit.operation_states.clear()
    audit.cluster.wait_for_connections()
    audit.wait_for_traffic(f"the end of {fault.__name__}")
    if "drain" in request:
        # The verdict of the first read may predate the fault's repairs.
        stop_drained_switches(audit, request, audit.cluster.api.call_any(
            "GET", f"/operations/{result['id']}")[1] if "id" in result else {})
        audit.cluster.wait_for_connections()
    audit.wait_for_protection()


def run_rounds(audit: Audit, duration_s: float, request_builders: list[RequestBuilder],
               faults: list[Fault], has_backlog: bool = False,
               updates: Sequence[Update | None] = (None,)) -> None:
    """Starts rounds for `duration_s`. No fault repeats until every one of `faults` has run."""
    deadline = time.monotonic() + duration_s
    for fault in itertools.chain.from_iterable(
            audit.random.sample(faults, len(faults)) for _ in itertools.count()):
        run_round(audit, audit.random.choice(request_builders), fault, has_backlog,
                  audit.random.choice(updates))
        if time.monotonic() > deadline:
            return
