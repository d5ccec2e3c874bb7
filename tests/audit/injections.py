"""The injector's own record, which separates injected faults from those that the product causes."""
from dataclasses import dataclass, field, replace

from fault_history import Fault
from layout import Layout

# Covers the time from the injector's timestamp to the effect on a machine.
INJECTION_TOLERANCE_S = 0.3


@dataclass(frozen=True)
class Injection:
    """`kind` is crash, pause, partition or impairment.

    A partition separates `machines` from `peers`, by default all others. `direction` is the
    traffic of `machines` that it drops: both, outgoing or incoming.
    """
    kind: str
    machines: list[str]
    start: float
    end: float
    direction: str = "both"
    peers: list[str] = field(default_factory=list)
    # A crashed controller's disk, or an impairment's netem options.
    argument: str = ""
    # The fault waits for an armed move with its machine in this field: source, target or backups.
    trigger: str = ""

    def drops_traffic(self, sender: str, receiver: str) -> bool:
        is_incoming = receiver in self.machines
        return (self.kind == "partition" and is_incoming != (sender in self.machines)
                and (not self.peers or (sender if is_incoming else receiver) in self.peers)
                and self.direction in ("both", "incoming" if is_incoming else "outgoing"))

    def explains(self, fault: Fault) -> bool:
        if not (self.start < fault.end and fault.start < self.end):
            return False
        if fault.kind != "silence":
            return fault.kind == self.kind and fault.machine in self.machines
        return self.drops_traffic(fault.peer, fault.machine)


def select_injected_faults(faults: list[Fault], injections: list[Injection]) -> list[Fault]:
    """Returns the part of each observed fault that an injection explains."""
    return [replace(fault, start=max(fault.start, injection.start - INJECTION_TOLERANCE_S),
                    end=min(fault.end, injection.end + INJECTION_TOLERANCE_S))
            for fault in faults for injection in injections if injection.explains(fault)]


def list_unobserved_injections(faults: list[Fault], injections: list[Injection]) -> list[Injection]:
    """The monitors cannot observe an impairment."""
    return [injection for injection in injections
            if injection.kind != "impairment" and not any(map(injection.explains, faults))]


def remove_single_host_faults(layout: Layout, injections: list[Injection]) -> list[Injection]:
    """Traffic must keep flowing while only one host has a fault, so that exempts no delay."""
    return [injection for injection in injections
            if [layout.machines[name].role for name in injection.machines] != ["host"]
            or any(other is not injection and other.start < injection.end
                   and injection.start < other.end for other in injections)]
