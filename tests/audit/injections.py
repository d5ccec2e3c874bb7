"""The injector's own record, which separates injected faults from those that the product causes."""
from dataclasses import dataclass, field, replace

from fault_history import Fault
from layout import Layout

# Covers the time from the injector's timestamp to the effect on a machine.
INJECTION_TOLERANCE_S = 0.3


@dataclass(frozen=True)
class Injection:
    """`kind` is crash, pause, partition, throttle (of the CPU) or impairment.

    A partition separates `machines` from `peers`, by default all others. `direction` is the
    traffic of `machines` that it drops: both, outgoing or incoming.
    """
    kind: str
    machines: list[str]
    start: float
    end: float
    direction: str = "both"
    peers: list[str] = field(default_factory=list)
    # A crashed controller's disk, or an impairment's netem options or disk limit.
    argument: str = ""
    # The fault waits for an armed move with its machine in this field: source, target or backups.
    trigger: str = ""
    # If set, the injector requests such a move, and the fault follows its trigger by this time.
    trigger_offset_s: float | None = None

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
                    end=min(fault.end, injection.end + INJECTION_TOLERANCE_S),
                    injected_machines=tuple(injection.machines))
            for fault in faults for injection in injections if injection.explains(fault)]


def list_unobserved_injections(faults: list[Fault], injections: list[Injection]) -> list[Injection]:
    """The monitors cannot observe an impairment or a throttle."""
    return [injection for injection in injections
            if injection.kind not in ("impairment", "throttle")
            and not any(map(injection.explains, faults))]


def remove_single_host_faults(layout: Layout, injections: list[Injection]) -> list[Injection]:
    """Traffic must keep flowing while only one host has a fault, so that exempts no delay."""
    def list_roles(injection: Injection) -> list[str]:
        return [layout.machines[name].role for name in injection.machines]

    return [injection for injection in injections
            if list_roles(injection) != ["host"]
            or any(other is not injection and set(list_roles(other)) != {"controller"}
                   and other.start < injection.end and injection.start < other.end
                   for other in injections)]
