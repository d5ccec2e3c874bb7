"""The logged faults, and the losses and delays that they can account for."""
import bisect
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from layout import Layout, Tenant
from placement_history import PlacementHistory
from records import INSIDE, OUTSIDE, Event

# Covers the clock offset between machines and the monitor's heartbeat interval.
TIME_TOLERANCE_S = 0.15
# A silence that a pause or crash covers, to within this time, is not a partition.
SILENCE_TOLERANCE_S = 0.5
# A client resumes at most this long after a gateway's restart, or after its other faults.
RESTART_TIMEOUT_S = 5
TAKEOVER_TIMEOUT_S = 0.5


@dataclass(frozen=True)
class Fault:
    """`kind` is crash, pause, silence or exit.

    In a silence, `machine` hears nothing from `peer`. In an exit, its program ends by itself.
    """
    kind: str
    machine: str
    start: float
    end: float
    peer: str = ""
    note: str = ""
    # The machines of the injection that explains the fault.
    injected_machines: tuple[str, ...] = ()

    def list_machines(self) -> set[str]:
        return {self.machine, self.peer} - {""}

    def list_faulty_machines(self) -> set[str]:
        """The healthy end of a silence is not faulty."""
        return self.list_machines() & set(self.injected_machines) if self.peer else {self.machine}

    def overlaps(self, start: float, end: float) -> bool:
        return self.start - TIME_TOLERANCE_S <= end and start <= self.end + TIME_TOLERANCE_S


def remove_implied_silences(faults: list[Fault]) -> list[Fault]:
    """Leaves only the silences between machines that were both running."""
    outages = defaultdict(list)
    for fault in faults:
        if fault.kind != "silence":
            outages[fault.machine].append(fault)

    def is_implied(silence: Fault) -> bool:
        covered_s = sum(max(0, min(outage.end, silence.end) - max(outage.start, silence.start))
                        for outage in outages[silence.machine] + outages[silence.peer])
        return covered_s > 0 and silence.end - silence.start - covered_s < SILENCE_TOLERANCE_S

    return [fault for fault in faults if fault.kind != "silence" or not is_implied(fault)]


def count_faults(faults: list[Fault]) -> Counter:
    """Silences that start together are one partition. A pause under 0.4 s counts as a stall."""
    counts: Counter = Counter()
    previous_start = 0.0
    for fault in sorted(faults, key=lambda fault: fault.start):
        if fault.kind == "silence":
            counts["partitions"] += fault.start - previous_start > SILENCE_TOLERANCE_S
            previous_start = fault.start
        elif fault.kind == "crash":
            counts[f"crashes {fault.note}".strip()] += 1
        else:
            counts["pauses" if fault.end - fault.start >= 0.4 else "stalls"] += 1
    return counts


def list_undisturbed_intervals(faults: list[Fault]) -> list[tuple[float, float]]:
    intervals, start = [], -math.inf
    for fault in sorted(faults, key=lambda fault: fault.start):
        if start < fault.start - TIME_TOLERANCE_S:
            intervals.append((start, fault.start - TIME_TOLERANCE_S))
        start = max(start, fault.end + TIME_TOLERANCE_S)
    return [*intervals, (start, math.inf)]


class TenantFaults:
    """The faults, related to where the API showed one tenant's vswitches at the time."""

    def __init__(self, layout: Layout, tenant: Tenant, faults: list[Fault],
                 placements: PlacementHistory):
        self._tenant = tenant
        self._placements = placements
        self._faults = [
            fault for fault in faults
            if fault.list_machines() <= placements.find_switches(fault.start, fault.end)
            | {tenant.client}]
        self._undisturbed = list_undisturbed_intervals(self._faults)

    def list_fault_windows(self, activations: list[Event]) -> list[tuple[float, float]]:
        """A window lasts from a fault of the gateway in use until the client uses one again.

        Without a standby only a crash opens one. `activations` are the CONNECTED events.
        """
        windows = []
        for side, fault in itertools.product((INSIDE, OUTSIDE), self._faults):
            gateways = self._tenant.list_gateways(side)
            events = [event for event in activations if event.side == side]
            # The source of a move still holds packets just after the client has left it.
            earlier = [event.flow for event in events
                       if event.time < fault.start - TIME_TOLERANCE_S]
            indexes = (earlier[-1:] or [0]) + [
                event.flow for event in events if 0 <= fault.start - event.time <= TIME_TOLERANCE_S]
            if not fault.list_faulty_machines() & {gateways[index] for index in indexes}:
                continue
            # A dying process can close its connection before its listener, so a connection to the
            # only gateway counts from that gateway's restart.
            earliest = fault.end if fault.kind == "crash" and len(gateways) == 1 else fault.start
            resumed_at = min((event.time for event in events if event.time > earliest),
                             default=math.inf)
            if fault.kind == "crash":
                is_resumed = resumed_at < fault.end + RESTART_TIMEOUT_S
                windows.append((fault.start, resumed_at if is_resumed else fault.end))
            elif (len(gateways) > 1 and resumed_at < fault.end + TAKEOVER_TIMEOUT_S
                  and self._placements.has_takeover(side, fault.start, fault.end)):
                windows.append((fault.start, resumed_at))
        return windows

    def measure_undisturbed_time(self, start: float, end: float) -> float:
        """The longest part of the interval without a fault on the data path.

        Faults of controllers alone never count.
        """
        first = bisect.bisect_right(self._undisturbed, start, key=lambda interval: interval[1])
        last = bisect.bisect_left(self._undisturbed, end, key=lambda interval: interval[0])
        return max((min(end, interval[1]) - max(start, interval[0])
                    for interval in self._undisturbed[first:last]), default=0)
