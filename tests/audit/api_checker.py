"""Checks one client's API calls. README.md defines the rules."""
import bisect
from collections import defaultdict

from fault_history import TIME_TOLERANCE_S, Fault
from layout import Layout
from outcome_checker import OutcomeChecker, list_vswitches
from verdict import Verdict


def get_epoch_and_term(vswitch: dict) -> tuple[int, int]:
    return int(vswitch["epoch"]), int(vswitch["term"])


class ApiChecker:
    def __init__(self, layout: Layout, client: str, calls: list[dict], faults: list[Fault]):
        self.verdict = Verdict()
        self._layout = layout
        self._slices = {tenant.name for tenant in layout.tenants if tenant.client == client}
        self._updated_slices = {tenant.name for tenant in layout.tenants if tenant.has_live_updates}
        self._calls = sorted(calls, key=lambda call: call["end"])
        self._faults = faults
        self._reads = [call for call in self._calls if "slices" in call["reply"]]
        # By operation ID: the first call that returned it, and the first that showed its end.
        self._first_calls: dict[str, dict] = {}
        self._final_calls: dict[str, dict] = {}
        # By idempotency key: the start of its first request, which may have got no answer.
        self._request_times = {call["body"]["idempotency_key"]: call["start"]
                               for call in reversed(self._calls)
                               if "idempotency_key" in (call["body"] or {})}

    def check_calls(self, other_calls: list[dict]) -> None:
        """`other_calls` are those of other clients, whose drains also move this one's vswitches."""
        self._check_locations(other_calls)
        for name in self._slices & self._updated_slices:
            self._check_generations(name)
        self._check_site_diversity()
        self._check_minorities()
        self._check_operations()
        outcomes = OutcomeChecker(self._layout, self._calls, other_calls, self._faults)
        for operation_id, call in self._final_calls.items():
            key = call["reply"]["request"].get("idempotency_key")
            outcomes.check_operation(
                self._request_times.get(key, self._first_calls[operation_id]["start"]), call)
        self.verdict.merge(outcomes.verdict)
        final_views = self._reads[-1]["reply"]["slices"] if self._reads else []
        for name in self._slices - {view["name"] for view in final_views
                                    if view["health"] == "HEALTH_PROTECTED"}:
            self.verdict.add_violation("not_protected", f"{name} in the last answer")

    def _check_locations(self, other_calls: list[dict]) -> None:
        report = self.verdict.add_violation
        # Another client's clock may differ from this one's.
        reads = sorted(self._reads + [
            {**call, "start": call["start"] - TIME_TOLERANCE_S,
             "end": call["end"] + TIME_TOLERANCE_S}
            for call in other_calls if "slices" in call["reply"]], key=lambda call: call["end"])
        read_ends = [call["end"] for call in reads]
        replica_sets: dict[tuple, list] = {}
        primaries: dict[tuple, str] = {}
        versions: dict[tuple, tuple] = {}
        # For each read in order of completion, the highest (epoch, term) any read had returned.
        highest_views: list[dict] = [{}]
        for index, call in enumerate(reads):
            vswitches = list_vswitches(call)
            origin = f"from {call['controller']} at {call['end']:.3f}"
            preceding = highest_views[bisect.bisect_left(read_ends, call["start"], hi=index)]
            for key, earlier in preceding.items():
                if key not in vswitches or get_epoch_and_term(vswitches[key]) < earlier:
                    report("stale_read", f"{key} {origin} is below (epoch, term) {earlier}")
            highest = dict(highest_views[-1])
            for key, view in vswitches.items():
                epoch, term = get_epoch_and_term(view)
                highest[key] = max(highest.get(key, (0, 0)), (epoch, term))
                members = sorted((view["primary"], *view["backups"]))
                if primaries.setdefault((key, epoch, term), view["primary"]) != view["primary"]:
                    report("primaries_differ", f"{key} {origin}: {view}")
                if replica_sets.setdefault((key, epoch), members) != members:
                    report("replica_sets_differ", f"{key} {origin}: {view}")
                if len(set(members)) < len(members):
                    report("replicas_share_machine", f"{key} {origin}: {view}")
                if view["state_lost_at_s"]:
                    report("state_lost", f"{key} {origin}: {view}")
                # The version is 0 while the answering replica has no report from the primary.
                version = (view["generation"], view["config_version"])
                if (key[0] not in self._updated_slices and int(version[1])
                        and versions.setdefault(key, version) != version):
                    report("configuration_changed", f"{key} {origin}: {view}")
            highest_views.append(highest)
        self.verdict.counts["location_reads"] = len(self._reads)

    def _check_generations(self, name: str) -> None:
        """A generation includes every confirmed update, and rises only with a requested one."""
        updates = [call for call in self._calls if call["path"] == f"/slices/{name}"]
        request_times = sorted(call["start"] for call in updates)
        confirmed = [call for call in updates if "slice" in call["reply"]]
        self.verdict.counts["live_updates"] += len(confirmed) - 1
        for read in self._reads:
            index = bisect.bisect_left(confirmed, read["start"], key=lambda call: call["end"])
            minimum = int(confirmed[index - 1]["reply"]["slice"]["generation"]) if index else 0
            generation = sum(int(view["generation"]) for view in read["reply"]["slices"]
                             if view["name"] == name)
            description = f"{name} has generation {generation} at {read['end']:.3f}"
            if generation < minimum:
                self.verdict.add_violation("stale_read", description)
            elif generation > bisect.bisect_left(request_times, read["end"]):
                self.verdict.add_violation("configuration_changed", description)

    def _check_site_diversity(self) -> None:
        names = {tenant.name for tenant in self._layout.tenants if tenant.site_diversity}
        for read in self._reads:
            for key, view in list_vswitches(read).items():
                if key[0] not in names or view["health"] != "HEALTH_PROTECTED":
                    continue
                if len({self._layout.machines[name].site
                        for name in (view["primary"], *view["backups"])}) == 1:
                    self.verdict.add_violation("replicas_share_site",
                                               f"{key} at {read['end']:.3f}: {view}")

    def _check_minorities(self) -> None:
        controllers = {machine.name for machine in self._layout.select_machines("controller")}
        silences = defaultdict(list)
        for fault in self._faults:
            if fault.kind == "silence" and fault.peer in controllers:
                silences[fault.machine].append(fault)
        for call in self._calls:
            unheard = {fault.peer for fault in silences[call["controller"]]
                       if fault.start + TIME_TOLERANCE_S < call["start"]
                       and call["end"] < fault.end - TIME_TOLERANCE_S}
            if 2 * len(controllers - unheard) > len(controllers) or call["path"] == "/status":
                continue
            if call["status"] == 503:
                self.verdict.counts["minority_refusals"] += 1
            elif 200 <= call["status"] < 300:
                self.verdict.add_violation("minority_answered", str(call)[:300])

    def _check_operations(self) -> None:
        report = self.verdict.add_violation
        ids_by_key: dict[str, str] = {}
        for call in self._calls:
            view = call["reply"]
            if call["status"] not in (0, 200, 201, 202, 409, 503):
                # The client asks only for operations whose creation was acknowledged.
                report("operation_forgotten" if call["status"] == 404 else "unexpected_status",
                       str(call))
            if "request" not in view:
                continue
            key = (call["body"] or {}).get("idempotency_key")
            if key and ids_by_key.setdefault(key, view["id"]) != view["id"]:
                report("key_started_two_operations", f"{ids_by_key[key]} and {view['id']}")
            self._first_calls.setdefault(view["id"], call)
            final = self._final_calls.get(view["id"])
            if final and final["end"] < call["start"] and final["reply"]["state"] != view["state"]:
                report("outcome_changed", f"{final['reply']} became {view}")
            if not final and view["state"] != "STATE_RUNNING":
                self._final_calls[view["id"]] = call
        for operation_id in self._first_calls.keys() - self._final_calls.keys():
            report("operation_unfinished", str(self._first_calls[operation_id]["reply"]))
