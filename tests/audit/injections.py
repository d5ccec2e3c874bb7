"""The injector's own record, which separates injected faults from those that the product causes."""
from dataclasses import dataclass, replace

from fault_history import Fault

# Covers the time from the injector's timestamp to the effect on a machine.
INJECTION_TOLERANCE_S = 0.3


@dataclass(frozen=True)
class Injection:
    """`kind` is crash, pause or partition. A partition separates `machines` from all others.

    `direction` is the traffic of `machines` that a partition drops: both, outgoing or incoming.
    """
    kind: str
    machines: list[str]
    start: float
    end: float
    direction: str = "both"

    def explains(self, fault: Fault) -> bool:
        if not (self.start < fault.end and fault.start < self.end):
            return False
        if fault.kind != "silence":
            return fault.kind == self.kind and fault.machine in self.machines
        is_incoming = fault.machine in self.machines
        return (self.kind == "partition" and is_incoming != (fault.peer in self.machines)
                and self.direction in ("both", "incoming" if is_incoming else "outgoing"))


def select_injected_faults(faults: list[Fault], injections: list[Injection]) -> list[Fault]:
    """Returns the part of each observed fault that an injection explains."""
    return [replace(fault, start=max(fault.start, injection.start - INJECTION_TOLERANCE_S),
                    end=min(fault.end, injection.end + INJECTION_TOLERANCE_S))
            for fault in faults for injection in injections if injection.explains(fault)]


def list_unobserved_injections(faults: list[Fault], injections: list[Injection]) -> list[Injection]:
    return [injection for injection in injections if not any(map(injection.explains, faults))]
