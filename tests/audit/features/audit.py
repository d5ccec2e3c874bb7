"""One case's cluster, tenants and verdict, and the requests that all cases share."""
import json
import random
import threading
import time
import uuid

from features.client import Client
from features.cluster import TIMEOUT_S, Cluster, wait_until
from features.record_checker import GatewayFault, check_record
from features.tenants import FeatureTenant, build_feature_spec
from records import read_events
from verdict import Verdict

PROGRESS_TIMEOUT_S = 40
# Exceeds the time in which a primary reports an unreachable backup.
PROTECTION_RECHECK_S = 0.4


class Audit:
    def __init__(self, cluster: Cluster, seed: int):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.verdict = Verdict()
        self.clients: list[Client] = []
        self.specs: dict[str, dict] = {}
        self.gateway_faults: list[GatewayFault] = []
        # By ID, the final state of each operation since the last restore.
        self.operation_states: dict[str, str] = {}
        # By (vswitch ID, epoch, term).
        self._primaries: dict[tuple, str] = {}
        # A case that accepts a loss of state replaces it.
        self.check_tenant = self._check_intact_tenant
        self.max_stall_s = 0.0
        threading.Thread(target=self._measure_stalls, daemon=True).start()

    def _measure_stalls(self) -> None:
        """Logs the stalls of this machine, which can explain a takeover without a fault."""
        while True:
            start_time = time.monotonic()
            time.sleep(0.01)
            if (stall_s := time.monotonic() - start_time) > 0.2:
                self.log_event(f"the audit's own thread stalled for {stall_s:.2f} s")
            self.max_stall_s = max(self.max_stall_s, stall_s)

    def log_event(self, text: str) -> None:
        print(f"{time.time():.3f} {text}\n", end="", flush=True)

    def check_condition(self, condition: object, rule: str, description: str) -> None:
        if not condition:
            self.log_event(f"violation {rule}: {description}")
            self.verdict.add_violation(rule, description)

    def call_api(self, method: str, path: str, body: dict | None = None) -> dict:
        status, reply = self.cluster.api.call_any(method, path, body)
        if status >= 300:
            raise RuntimeError(f"{method} {path} failed with status {status}: {reply}")
        return reply

    def apply_slice(self, spec: dict) -> None:
        self.call_api("PUT", f"/slices/{spec['name']}", spec)
        self.specs[spec["name"]] = spec

    def start_tenants(self, *tenants: FeatureTenant) -> None:
        for tenant in tenants:
            self.apply_slice(build_feature_spec(self.cluster.layout, tenant))
        self.wait_for_protection()
        self.clients += [Client(self.cluster.layout, tenant,
                                self.cluster.directory / f"{tenant.name}.events")
                         for tenant in tenants]
        self.wait_for_traffic("the start")

    def list_shards(self, slice_name: str) -> list[dict]:
        """Lists shards and unsharded vswitches, and checks that each term has one primary."""
        shards = [shard for view in self.call_api("GET", f"/slices/{slice_name}")["vswitches"]
                  for shard in view.get("shards") or [view]]
        for shard in shards:
            key = (shard["id"], shard["epoch"], shard["term"])
            if shard["health"] == "HEALTH_PROTECTED":
                primary = self._primaries.setdefault(key, shard["primary"])
                self.check_condition(primary == shard["primary"], "primaries_differ",
                                     f"{shard} had the primary {primary}")
        return shards

    def count_shards(self, slice_name: str, vswitch: str) -> int:
        return sum(shard["name"].partition(":")[0] == vswitch
                   for shard in self.list_shards(slice_name))

    def wait_for_traffic(self, cause: str) -> float:
        """Returns the time by which each hot flow has delivered a frame sent after this call."""
        start_time = time.time()
        wait_until(lambda: all(client.controls.progress_time > start_time
                               for client in self.clients),
                   f"traffic on all hot flows after {cause}", PROGRESS_TIMEOUT_S)
        return time.time()

    def wait_for_protection(self) -> None:
        for delay_s in (0, PROTECTION_RECHECK_S):
            time.sleep(delay_s)
            if not self.cluster.api.wait_until_protected(set(self.specs), TIMEOUT_S):
                raise TimeoutError(f"no protection within {TIMEOUT_S} s")

    def start_operation(self, request: dict) -> dict:
        """Returns the operation, or the error of a refusal."""
        status, reply = self.cluster.api.call_any(
            "POST", "/operations", {**request, "idempotency_key": uuid.uuid4().hex})
        self.log_event(f"request {request}: {status} {reply.get('id') or reply.get('error')}")
        self.verdict.counts["operations_refused"] += status >= 300
        return reply

    def finish_operation(self, operation: dict) -> dict:
        """Returns the final view. It has no `state` after a refusal, or a restore that lost it."""
        def get_final_view() -> dict | None:
            view = self.cluster.api.call_any("GET", f"/operations/{operation['id']}?wait_s=2")[1]
            return None if view.get("state") == "STATE_RUNNING" else view

        if "id" not in operation:
            return operation
        view = wait_until(get_final_view, f"end of operation {operation['id']}", 2 * TIMEOUT_S)
        self.log_event(f"operation {operation['id']}: {view.get('state')} {view.get('detail')}")
        if "state" in view:
            self.operation_states[view["id"]] = view["state"]
            for move in view["moves"]:
                kind = ("resharding" if "resharding" in move else
                        "attachment_move" if move.get("is_attachment") else "move")
                self.verdict.counts[f"{kind}s_{move['state'].removeprefix('STATE_').lower()}"] += 1
        return view

    def run_operation(self, request: dict) -> dict:
        return self.finish_operation(self.start_operation(request))

    def require_operation(self, request: dict) -> dict:
        view = self.run_operation(request)
        self.check_condition(view.get("state") == "STATE_SUCCEEDED", "operation_failed", str(view))
        return view

    def list_flows(self, slice_name: str) -> list[dict]:
        flows, cursor = [], "0"
        while True:
            page = self.call_api("GET", f"/slices/{slice_name}/flows?limit=20000&cursor={cursor}")
            flows += page["flows"]
            if (cursor := page["next_cursor"]) == "0":
                return flows

    def check_operation_states(self) -> None:
        actual = {view["id"]: view["state"]
                  for view in self.call_api("GET", "/operations")["operations"]}
        for operation_id, state in self.operation_states.items():
            self.check_condition(actual.get(operation_id) == state, "outcome_changed",
                                 f"{operation_id} was {state}, and is {actual.get(operation_id)}")

    def _check_intact_tenant(self, client: Client) -> None:
        flows = self.list_flows(client.tenant.name)
        client.record_path.with_suffix(".flows.json").write_text(json.dumps(flows))
        self.verdict.merge(check_record(client.tenant, read_events(client.record_path), flows,
                                        self.gateway_faults))
        for shard in self.list_shards(client.tenant.name):
            self.check_condition(not shard["state_lost_at_s"], "state_lost", str(shard))

    def check_records(self) -> None:
        """Stops the clients, which first probe every flow from the outside."""
        for client in self.clients:
            client.stop_event.set()
        for client in self.clients:
            client.process.join()
            name = client.tenant.name
            self.check_condition(not client.process.exitcode, "client_failed", name)
            self.check_tenant(client)
            self.log_event(f"{name} has the drops "
                           f"{self.call_api('GET', f'/slices/{name}/statistics')['drops']}")
        self.check_operation_states()
        self.cluster.check_processes()
