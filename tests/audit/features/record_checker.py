"""The rules of PacketChecker, for tenants whose flows may overtake each other."""
from typing import Hashable, Iterable, NamedTuple

from features.tenants import FeatureTenant
from packet_checker import PacketChecker
from records import Event
from verdict import Verdict


class GatewayFault(NamedTuple):
    """`recovery_time` is when each hot flow had delivered a frame that was sent after the fault."""
    gateway: str
    is_crash: bool
    start_time: float
    recovery_time: float


class GatewayFaults:
    """Decides which of `faults` may have lost packets of `tenant`."""

    def __init__(self, tenant: FeatureTenant, faults: list[GatewayFault]):
        self._tenant = tenant
        self._faults = faults

    def _has_ended_connection(self, fault: GatewayFault, activations: list[Event]) -> bool:
        """Whether the client used the gateway, and then had to reconnect or to change gateways."""
        for index in range(len(self._tenant.gateways)):
            gateways = self._tenant.list_gateways(index)
            events = [event for event in activations if event.side == index]
            earlier = [gateways[event.flow] for event in events if event.time < fault.start_time]
            later = [gateways[event.flow] for event in events
                     if fault.start_time <= event.time <= fault.recovery_time]
            if fault.gateway in (earlier + later)[-len(later) - 1:-1] and (
                    fault.is_crash or gateways[1:]):
                return True
        return False

    def list_fault_windows(self, activations: list[Event]) -> list[tuple[float, float]]:
        return [(fault.start_time, fault.recovery_time) for fault in self._faults
                if (fault.gateway in self._tenant.list_all_gateways() if self._tenant.has_lanes()
                    else self._has_ended_connection(fault, activations))]


class RecordChecker(PacketChecker):
    def _get_ordering_key(self, sent: Event) -> Hashable:
        return sent.flow, sent.side

    def _check_delay(self, sent: Event, end: float) -> None:
        """No delay is judged: each fault lasts until traffic passes, within a generous timeout."""


def check_record(tenant: FeatureTenant, events: Iterable[Event], flows: list[dict],
                 faults: list[GatewayFault]) -> Verdict:
    """`flows` is the final answer of `GET flows`."""
    checker = RecordChecker(tenant, GatewayFaults(tenant, faults))
    checker.check_events(events)
    # PacketChecker identifies a function by the name of its vswitch.
    checker.check_flows([{**entry, "vswitch": entry["function"].removeprefix("load_")}
                         for entry in flows if entry["function"] not in ("extra", "program")])
    return checker.verdict
