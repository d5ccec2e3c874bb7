"""Checks one client's API calls. README.md defines the rules."""
import bisect
from collections import defaultdict

from fault_history import TIME_TOLERANCE_S, Fault
from layout import Layout
from verdict import Verdict

ENDED_MOVE_STATES = {"STATE_COMMITTED", "STATE_ABORTED", "STATE_CANCELLED"}
# A fault may relocate a primary this much later: a move away from a cut link repeats after 10 s.
FAULT_EFFECT_S = 12


def list_vswitches(call: dict) -> dict[tuple[str, str], dict]:
    return {(view["name"], vswitch["name"]): {**vswitch, "generation": view["generation"]}
            for view in call["reply"]["slices"] for vswitch in view["vswitches"]}


def list_move_intervals(calls: list[dict]) -> dict[tuple[str, str], list[tuple]]:
    """By vswitch: (start, end, ID) of each ended operation that had a move of it."""
    intervals = defaultdict(list)
    starts: dict[str, float] = {}
    ended_ids = set()
    for call in sorted(calls, key=lambda call: call["end"]):
        view = call["reply"]
        if "request" not in view or view["id"] in ended_ids:
            continue
        # A retried request may have started its operation before the call that returned it.
        start = starts.setdefault(view["id"], min(
            [call["start"], *(move["started_at_s"] or call["start"] for move in view["moves"])]))
        if view["state"] != "STATE_RUNNING":
            ended_ids.add(view["id"])
            for move in view["moves"]:
                intervals[move["slice"], move["vswitch"]].append((start, call["end"], view["id"]))
    return intervals


class ApiChecker:
    def __init__(self, layout: Layout, client: str, calls: list[dict], faults: list[Fault]):
        self.verdict = Verdict()
        self._layout = layout
        self._slices = {tenant.name for tenant in layout.tenants if tenant.client == client}
        self._calls = sorted(calls, key=lambda call: call["end"])
        self._faults = faults
        self._reads = [call for call in self._calls if "slices" in call["reply"]]
        self._read_ends = [call["end"] for call in self._reads]
        self._epoch_first_seen: dict[tuple, float] = {}
        # By operation ID: the first call that returned it, and the first that showed its end.
        self._first_calls: dict[str, dict] = {}
        self._final_calls: dict[str, dict] = {}

    def check_calls(self, other_calls: list[dict]) -> None:
        """`other_calls` are those of other clients, whose drains also move this one's vswitches."""
        self._check_locations()
        self._check_minorities()
        self._check_operations()
        self._check_outcomes(list_move_intervals(self._calls + other_calls))
        final_views = self._reads[-1]["reply"]["slices"] if self._reads else []
        for name in self._slices - {view["name"] for view in final_views
                                    if view["health"] == "HEALTH_PROTECTED"}:
            self.verdict.add_violation("not_protected", f"{name} in the last answer")

    def _check_locations(self) -> None:
        report = self.verdict.add_violation
        replica_sets: dict[tuple, tuple] = {}
        versions: dict[tuple, tuple] = {}
        # For each read in order of completion, the highest epochs that any read had returned.
        highest_epochs: list[dict] = [{}]
        for index, call in enumerate(self._reads):
            vswitches = list_vswitches(call)
            origin = f"from {call['controller']} at {call['end']:.3f}"
            preceding = highest_epochs[bisect.bisect_left(self._read_ends, call["start"], hi=index)]
            for key, epoch in preceding.items():
                if key not in vswitches or int(vswitches[key]["epoch"]) < epoch:
                    report("stale_read", f"{key} {origin} is below epoch {epoch}")
            highest = dict(highest_epochs[-1])
            for key, view in vswitches.items():
                highest[key] = max(highest.get(key, 0), int(view["epoch"]))
                self._epoch_first_seen.setdefault((key, view["epoch"]), call["end"])
                members = (view["primary"], *sorted(view["backups"]))
                if replica_sets.setdefault((key, view["epoch"]), members) != members:
                    report("replica_sets_differ", f"{key} {origin}: {view}")
                if len(set(members)) < len(members):
                    report("replicas_share_machine", f"{key} {origin}: {view}")
                if view["state_lost_at_s"]:
                    report("state_lost", f"{key} {origin}: {view}")
                # The version is 0 while the answering replica has no report from the primary.
                version = (view["generation"], view["config_version"])
                if int(version[1]) and versions.setdefault(key, version) != version:
                    report("configuration_changed", f"{key} {origin}: {view}")
            highest_epochs.append(highest)
        self.verdict.counts["location_reads"] = len(self._reads)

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

    def _check_outcomes(self, intervals: dict) -> None:
        reads = sorted(self._reads, key=lambda call: call["start"])
        read_starts = [call["start"] for call in reads]
        for call in self._final_calls.values():
            view = call["reply"]
            for move in view["moves"]:
                is_relocation = move["source"] != move["target"]
                name = "moves" if is_relocation else "moves_keeping_primary"
                self.verdict.counts[f"{name}_{move['state'][6:].lower()}"] += 1
                if move["state"] not in ENDED_MOVE_STATES:
                    self.verdict.add_violation("move_outlives_operation", str(view)[:900])
            index = bisect.bisect_right(read_starts, call["end"])
            if index == len(reads):
                continue
            if "move" in view["request"]:
                self._check_move_outcome(view, reads[index], intervals)
            elif "drain" in view["request"]:
                self._check_drain_outcome(view, reads[index])

    def _check_move_outcome(self, view: dict, read: dict, intervals: dict) -> None:
        """A success leaves each vswitch on the target. Any other end leaves it on its source."""
        start = self._first_calls[view["id"]]["start"]
        vswitches = list_vswitches(read)
        # The first move of each vswitch; a later one is its rollback.
        moves = {(move["slice"], move["vswitch"]): move for move in reversed(view["moves"])}
        for key, move in moves.items():
            succeeded = view["state"] == "STATE_SUCCEEDED"
            expected = view["request"]["move"]["to"] if succeeded else move["source"]
            actual = vswitches.get(key, {}).get("primary")
            if actual == expected:
                self.verdict.counts["move_outcomes_confirmed"] += 1
            elif (any(other_id != view["id"] and other_start <= read["end"] and start <= other_end
                      for other_start, other_end, other_id in intervals[key])
                  or any(expected in (fault.machine, fault.peer)
                         and fault.overlaps(start - FAULT_EFFECT_S, read["end"])
                         for fault in self._faults)):
                self.verdict.counts["move_outcomes_superseded"] += 1
            else:
                self.verdict.add_violation(
                    "wrong_location", f"{key} is on {actual}, not {expected}, at {read['end']:.3f} "
                                      f"after operation {view['id']} ({view['state']})")

    def _check_drain_outcome(self, view: dict, read: dict) -> None:
        self.verdict.counts[f"drains_{view['state'][6:].lower()}"] += 1
        machine = view["request"]["drain"]["of"]["machine"]
        start = self._first_calls[view["id"]]["start"]
        is_uncordoned = any("uncordon" in (call["body"] or {})
                            and start < call["start"] < read["end"] for call in self._calls)
        if view["state"] == "STATE_SUCCEEDED" and not is_uncordoned:
            for key, vswitch in list_vswitches(read).items():
                if (machine in (vswitch["primary"], *vswitch["backups"])
                        and not self._has_crashed_since(machine, key, vswitch["epoch"], read)):
                    self.verdict.add_violation(
                        "drained_machine_in_use", f"{key} on {machine} at {read['end']:.3f}")

    def _has_crashed_since(self, machine: str, key: tuple, epoch: str, read: dict) -> bool:
        """Whether the epoch's replica on `machine` is gone, although the API still names it."""
        return any(fault.kind == "crash" and fault.machine == machine
                   and self._epoch_first_seen[key, epoch] < fault.end < read["end"]
                   for fault in self._faults)
