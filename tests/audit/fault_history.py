"""Decides which losses, delays and relocations the logged faults can account for."""
import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass

from layout import Layout, Tenant

# Covers the clock offset between machines and the monitor's heartbeat interval.
TIME_TOLERANCE_S = 0.15
# A switch counts as a replica for this long around the answers that name it.
LOCATION_TOLERANCE_S = 2.0
# A silence that a pause or crash covers, to within this time, is not a partition.
SILENCE_TOLERANCE_S = 0.5


@dataclass(frozen=True)
class Fault:
    """`kind` is crash, pause or silence. In a silence, `machine` hears nothing from `peer`."""
    kind: str
    machine: str
    start: float
    end: float
    peer: str = ""
    note: str = ""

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


class TenantFaults:
    """The faults, related to where the API showed one tenant's vswitches at the time."""

    def __init__(self, layout: Layout, tenant: Tenant, faults: list[Fault], calls: list[dict]):
        self._tenant = tenant
        self._faults = [fault for fault in faults
                        if "controller" not in (layout.machines[name].role
                                                for name in (fault.machine, fault.peer) if name)]
        # (time, primaries, all replicas)
        self._locations: list[tuple[float, set[str], set[str]]] = []
        for call in calls:
            for view in call["reply"].get("slices", []):
                if view["name"] == tenant.name:
                    primaries = {vswitch["primary"] for vswitch in view["vswitches"]}
                    backups = {name for vswitch in view["vswitches"] for name in vswitch["backups"]}
                    self._locations.append((call["end"], primaries, primaries | backups))
            for move in call["reply"].get("moves", []):
                if move["slice"] == tenant.name:
                    ends = {move["source"], move["target"]}
                    self._locations.append((call["start"], ends, ends | set(move["backups"])))
        self._locations.sort(key=lambda location: location[0])
        self._times = [location[0] for location in self._locations]

    def _find_switches(self, start: float, end: float) -> tuple[set[str], set[str]]:
        """Returns the primaries of the interval, and all its replicas and gateways."""
        first = max(0, bisect.bisect_left(self._times, start - LOCATION_TOLERANCE_S) - 1)
        last = bisect.bisect_right(self._times, end + LOCATION_TOLERANCE_S) + 1
        locations = self._locations[first:last]
        return (set().union(*(location[1] for location in locations)),
                set(self._tenant.gateways).union(*(location[2] for location in locations)))

    def find_loss_cause(self, sent_at: float, overtaken_at: float) -> Fault | None:
        """Finds a fault that may drop a packet. `overtaken_at` is when a later one arrived."""
        primaries, switches = self._find_switches(sent_at, overtaken_at)
        for fault in self._faults:
            if not fault.overlaps(sent_at, overtaken_at):
                continue
            if fault.kind == "silence":
                ends = {fault.machine, fault.peer}
                if ends & primaries and ends <= switches:
                    return fault
            elif fault.machine in primaries:
                # A failed primary cannot have committed a packet that was sent after it stopped.
                if sent_at - TIME_TOLERANCE_S <= fault.start:
                    return fault
            elif fault.kind == "crash" and fault.machine in self._tenant.gateways:
                return fault
        return None

    def find_gateway_crashes(self) -> list[Fault]:
        return [fault for fault in self._faults
                if fault.kind == "crash" and fault.machine in self._tenant.gateways]

    def is_disturbed(self, start: float, end: float) -> bool:
        """Whether a fault hit the data path. Faults of controllers alone never count."""
        machines = self._find_switches(start, end)[1] | {self._tenant.client}
        return any(fault.overlaps(start, end) and {fault.machine, fault.peer} - {""} <= machines
                   for fault in self._faults)
