"""The clients' API workload: moves, cancellations, drains, consolidations, updates and reads."""
import itertools
import random
import threading
import time
import uuid

from api_client import ApiClient
from layout import VSWITCHES, Layout, Tenant, build_slice_spec

OPERATION_TIMEOUT_S = 400
# An operation is read again this many operations later, to show that the store has kept it.
REREAD_DISTANCE = 20


def run_operation(api: ApiClient, request: dict, cancel_after_s: float | None = None) -> str | None:
    """Returns the operation's path once it has ended, or None if the request was refused."""
    body = {"idempotency_key": uuid.uuid4().hex, **request}
    status, view = api.call_any("POST", "/operations", body)
    if status >= 400:
        time.sleep(0.05)
        return None
    path = f"/operations/{view['id']}"
    if cancel_after_s is not None:
        time.sleep(cancel_after_s)
        api.call_any("POST", path + "/cancel", {})
    elif random.random() < 0.2:
        api.call_any("POST", "/operations", body)
    deadline = time.monotonic() + OPERATION_TIMEOUT_S
    while view.get("state") == "STATE_RUNNING" and time.monotonic() < deadline:
        view = api.call_any("GET", path + "?wait_s=2")[1]
    api.call_any("GET", "/slices")
    return path


def run_moves(api: ApiClient, tenant: Tenant, stop: threading.Event) -> None:
    generator = random.Random(tenant.number)
    paths = []
    while tenant.targets and not stop.is_set():
        # An empty name moves the whole slice.
        move = {"slice": tenant.name, "vswitch": generator.choice([*VSWITCHES, ""]),
                "to": generator.choice(tenant.targets)}
        cancel_after_s = generator.uniform(0, 0.5) ** 2 if generator.random() < 0.2 else None
        if path := run_operation(api, {"move": move}, cancel_after_s):
            paths.append(path)
        if len(paths) > REREAD_DISTANCE:
            api.call_any("GET", paths.pop(0))


def run_drains(api: ApiClient, machines: list[str], interval_s: float,
               stop: threading.Event) -> None:
    generator = random.Random(0)
    while machines and not stop.wait(interval_s):
        selector = {"machine": generator.choice(machines)}
        run_operation(api, {"drain": {"of": selector}})
        run_operation(api, {"uncordon": selector})


def run_consolidations(api: ApiClient, site: str | None, stop: threading.Event) -> None:
    kinds = itertools.cycle(["consolidate", "spread", "rebalance"])
    while site and not stop.wait(8):
        run_operation(api, {next(kinds): {"site": site}})


def run_updates(api: ApiClient, layout: Layout, tenant: Tenant, stop: threading.Event) -> None:
    """Each update replaces a firewall rule that matches none of the tenant's packets."""
    ports = itertools.count(10_000)
    while tenant.has_live_updates and not stop.wait(1):
        spec = build_slice_spec(layout, tenant)
        spec["vswitches"][0]["functions"][0]["firewall"]["rules"].insert(
            0, {"action": "ACTION_DROP", "from": "inside", "protocol": "udp",
                "destination_ports": [str(next(ports))]})
        api.call_any("PUT", f"/slices/{tenant.name}", spec)


def poll_slices(api: ApiClient, controller: str, stop: threading.Event) -> None:
    while not stop.wait(0.5):
        api.call_controller(controller, "GET", "/slices")
