"""Compares the end of each operation with the next read. README.md defines the rules."""
import bisect
from collections import defaultdict

from fault_history import TIME_TOLERANCE_S, Fault
from layout import Layout
from placement_history import list_moves
from verdict import Verdict

ENDED_MOVE_STATES = {"STATE_COMMITTED", "STATE_ABORTED", "STATE_CANCELLED"}
# The failover from a fault that ended this long before a request may still be under way.
FAILOVER_TOLERANCE_S = 0.5


def list_vswitches(call: dict) -> dict[tuple[str, str], dict]:
    return {(view["name"], vswitch["name"]): {**vswitch, "generation": view["generation"]}
            for view in call["reply"]["slices"] for vswitch in view["vswitches"]}


class OutcomeChecker:
    def __init__(self, layout: Layout, calls: list[dict], other_calls: list[dict],
                 faults: list[Fault]):
        self.verdict = Verdict()
        self._gateways = {tenant.name: tenant.list_all_gateways() for tenant in layout.tenants}
        self._calls = calls
        self._faults = faults
        self._reads = sorted((call for call in calls if "slices" in call["reply"]),
                             key=lambda call: call["start"])
        self._read_starts = [call["start"] for call in self._reads]
        self._committed_moves = defaultdict(list)
        for move in list_moves(calls + other_calls):
            if move["state"] == "STATE_COMMITTED":
                self._committed_moves[move["slice"], move["vswitch"]].append(move)

    def check_operation(self, start: float, final_call: dict) -> None:
        """`start` is that of the first request for the operation."""
        view = final_call["reply"]
        for move in view["moves"]:
            name = "moves" if move["source"] != move["target"] else "moves_keeping_primary"
            name = "attachment_moves" if move.get("is_attachment") else name
            self.verdict.counts[f"{name}_{move['state'][6:].lower()}"] += 1
            if move["state"] not in ENDED_MOVE_STATES:
                self.verdict.add_violation("move_outlives_operation", str(view)[:900])
            # The controller's clock may be behind the client's.
            start = min(start, move["started_at_s"] or start)
        for kind in view["request"].keys() & {"consolidate", "spread", "rebalance"}:
            self.verdict.counts[f"{kind}_{view['state'][6:].lower()}"] += 1
            self.verdict.counts[f"{kind}_moves"] += len(view["moves"])
        index = bisect.bisect_right(self._read_starts, final_call["end"])
        if index == len(self._reads):
            return
        if "move" in view["request"]:
            # The first move of each vswitch; a later one is its rollback.
            for move in {move["vswitch"]: move for move in reversed(view["moves"])}.values():
                self._check_location(view, move, start, self._reads[index])
        elif "drain" in view["request"]:
            self._check_drain(final_call, start, self._reads[index])

    def _check_location(self, view: dict, move: dict, start: float, read: dict) -> None:
        """A success leaves the vswitch on the target. Any other end leaves it on its source."""
        key = (move["slice"], move["vswitch"])
        succeeded = view["state"] == "STATE_SUCCEEDED"
        expected = view["request"]["move"]["to"] if succeeded else move["source"]
        vswitches = list_vswitches(read)
        actual = vswitches.get(key, {}).get("primary")
        # The switches that may be the primary without any fault, each with its reason.
        settled_at = move["finished_at_s"] if succeeded else start
        reasons = {other["target"]: "moved_on" for other in self._committed_moves[key]
                   if other["operation_id"] != view["id"] and other["source"] != other["target"]
                   and settled_at - TIME_TOLERANCE_S <= other["finished_at_s"]
                   <= read["end"] + TIME_TOLERANCE_S}
        reasons[expected] = "confirmed"
        switches = set(self._gateways[move["slice"]]).union(
            *((vswitch["primary"], *vswitch["backups"])
              for (name, _), vswitch in vswitches.items() if name == move["slice"]))
        if actual in reasons:
            self.verdict.counts[f"move_outcomes_{reasons[actual]}"] += 1
        elif (actual and int(vswitches[key]["term"]) > 1
              and reasons.keys() & set(vswitches[key]["backups"])):
            self.verdict.counts["move_outcomes_elected"] += 1
        elif any(fault.overlaps(start - FAILOVER_TOLERANCE_S, read["end"])
                 and primary in fault.list_machines()
                 and fault.list_machines() - {primary} <= switches
                 for primary in reasons for fault in self._faults):
            self.verdict.counts["move_outcomes_failed_over"] += 1
        else:
            self.verdict.add_violation(
                "wrong_location", f"{key} is on {actual}, not {expected}, at {read['end']:.3f} "
                                  f"after operation {view['id']} ({view['state']})")

    def _check_drain(self, final_call: dict, start: float, read: dict) -> None:
        view = final_call["reply"]
        self.verdict.counts[f"drains_{view['state'][6:].lower()}"] += 1
        machine = view["request"]["drain"]["of"]["machine"]
        is_uncordoned = any("uncordon" in (call["body"] or {})
                            and start < call["start"] < read["end"] for call in self._calls)
        if view["state"] != "STATE_SUCCEEDED" or is_uncordoned:
            return
        for slice_view in read["reply"]["slices"]:
            if any(gateway == machine for gateway, _ in slice_view["attachments"]):
                self.verdict.add_violation(
                    "drained_machine_in_use",
                    f"an attachment of {slice_view['name']} on {machine} at {read['end']:.3f}")
        for key, vswitch in list_vswitches(read).items():
            if (machine in (vswitch["primary"], *vswitch["backups"])
                    and not self._has_crashed(machine, key, vswitch["epoch"], final_call["end"])):
                self.verdict.add_violation("drained_machine_in_use",
                                           f"{key} on {machine} at {read['end']:.3f}")

    def _has_crashed(self, machine: str, key: tuple, epoch: str, drained_at: float) -> bool:
        """Whether the epoch's replica on `machine` was gone when the drain succeeded."""
        first_seen = min(read["end"] for read in self._reads
                         if list_vswitches(read).get(key, {}).get("epoch") == epoch)
        return any(fault.kind == "crash" and fault.machine == machine
                   and first_seen < fault.end and fault.start < drained_at
                   for fault in self._faults)
