"""Checks one tenant's frames and final flow tables. README.md defines the rules."""
import bisect
import math
from collections import Counter, defaultdict
from typing import Hashable, Iterable

from fault_history import TenantFaults
from frames import TCP, UDP, get_protocol
from layout import BACKENDS, NAT_POOL, SERVICE, Tenant
from records import (CONNECTED, INSIDE, RECEIVED, RECEIVED_CORRUPT, SENT, SENT_UNSOLICITED, Event,
                     encode_endpoint)
from tcp_endpoint import ACK
from verdict import Verdict, get_time_bucket

MAX_UNDISTURBED_DELAY_S = 2.0
BACKEND_ENDPOINTS = {encode_endpoint(*backend) for backend in BACKENDS}
POOL_ADDRESSES = {encode_endpoint(address, 0) >> 16 for address in NAT_POOL}
SERVICE_ENDPOINT = encode_endpoint(*SERVICE)
PROTOCOLS = {"tcp": TCP, "udp": UDP}


class PacketChecker:
    def __init__(self, tenant: Tenant, faults: TenantFaults):
        self.verdict = Verdict()
        self._tenant = tenant
        self._faults = faults
        self._sent: dict[int, Event] = {}
        self._delivered: set[int] = set()
        self._last_sequence: dict[tuple[int, int], int] = {}
        # By flow: its inside endpoint, and the (outside endpoint, backend) first seen.
        self._clients: dict[int, int] = {}
        self._translations: dict[int, tuple[int, int]] = {}
        # By (protocol, outside endpoint).
        self._outside_flows: dict[tuple[int, int], int] = {}
        # The TCP flows whose handshake has passed every vswitch.
        self._connected_flows: set[int] = set()
        # By ordering key: (sequence, time) of each arrival that raised the highest sequence.
        self._arrivals: dict[Hashable, list] = defaultdict(list)
        self._activations: list[Event] = []

    def _report(self, rule: str, description: str) -> None:
        self.verdict.add_violation(rule, f"{self._tenant.name}: {description}")

    def _get_ordering_key(self, sent: Event) -> Hashable:
        """A lost packet counts as in flight until a later one with the same key has arrived."""
        return sent.side

    def check_events(self, events: Iterable[Event]) -> None:
        for event in events:
            if event.kind in (SENT, SENT_UNSOLICITED):
                self._sent[event.sequence] = event
                if event.side == INSIDE:
                    self._clients[event.flow] = event.source
            elif event.kind == RECEIVED:
                self._check_arrival(event)
            elif event.kind == RECEIVED_CORRUPT:
                self._report("corrupt", str(event))
            elif event.kind == CONNECTED:
                self._activations.append(event)
        self._check_losses()
        self.verdict.counts.update(
            packets_delivered=len(self._delivered), flows=len(self._translations),
            tcp_connections=len(self._connected_flows),
            unsolicited_packets=sum(sent.kind != SENT for sent in self._sent.values()),
            packets_sent=sum(sent.kind == SENT for sent in self._sent.values()))
        if not self._delivered:
            self._report("no_traffic", "no packet was delivered")

    def _check_arrival(self, event: Event) -> None:
        sent = self._sent.get(event.sequence)
        if event.tenant != self._tenant.number:
            return self._report("cross_tenant", str(event))
        if not sent or (sent.flow, sent.length, 1 - sent.side, sent.get_segment()) != (
                event.flow, event.length, event.side, event.get_segment()):
            return self._report("corrupt", f"{event} does not match {sent}")
        if sent.kind == SENT_UNSOLICITED:
            return self._report("firewall_bypassed", str(event))
        if event.sequence in self._delivered:
            return self._report("duplicate", str(event))
        self._delivered.add(event.sequence)
        if event.tcp_flags == ACK:
            self._connected_flows.add(event.flow)
        previous = self._last_sequence.get((event.flow, event.side), 0)
        if event.sequence < previous:
            self._report("reordered", f"{event} follows sequence {previous}")
        self._last_sequence[event.flow, event.side] = max(previous, event.sequence)
        arrivals = self._arrivals[self._get_ordering_key(sent)]
        if not arrivals or event.sequence > arrivals[-1][0]:
            arrivals.append((event.sequence, event.time))
        self.verdict.record_delay(self._tenant.name, sent.time, event.time - sent.time)
        self._check_delay(sent, event.time)
        self._check_translation(event)

    def _check_delay(self, sent: Event, end: float) -> None:
        """`end` is the packet's arrival, or the fault that dropped it."""
        if (end - sent.time > MAX_UNDISTURBED_DELAY_S
                and self._faults.measure_undisturbed_time(sent.time, end)
                > MAX_UNDISTURBED_DELAY_S):
            self._report("delayed", f"{sent} took {end - sent.time:.3f} s")

    def _check_translation(self, event: Event) -> None:
        actual = (event.source, event.destination)
        if event.side == INSIDE:
            expected = (SERVICE_ENDPOINT, self._clients.get(event.flow))
        elif event.flow in self._translations:
            expected = self._translations[event.flow]
        else:
            expected = self._translations[event.flow] = actual
            if event.source >> 16 not in POOL_ADDRESSES or actual[1] not in BACKEND_ENDPOINTS:
                self._report("untranslated", str(event))
            mapping = (get_protocol(event), event.source)
            if self._outside_flows.setdefault(mapping, event.flow) != event.flow:
                self._report("port_shared", str(event))
        if actual != expected:
            self._report("translation_changed", f"{event}: expected {expected}")

    def _check_losses(self) -> None:
        windows = self._faults.list_fault_windows(self._activations)
        for sent in self._sent.values():
            if sent.kind != SENT or sent.sequence in self._delivered:
                continue
            self.verdict.counts["packets_lost_before_exemptions"] += 1
            self.verdict.losses[get_time_bucket(sent.time), self._tenant.name] += 1
            arrivals = self._arrivals[self._get_ordering_key(sent)]
            index = bisect.bisect_right(arrivals, (sent.sequence, math.inf))
            overtaken_at = arrivals[index][1] if index < len(arrivals) else math.inf
            if crash_times := [start for start, end in windows
                               if start <= overtaken_at and sent.time <= end]:
                self.verdict.counts["packets_lost_in_fault_windows"] += 1
                self._check_delay(sent, min(crash_times))
            else:
                self._report("lost", f"{sent}, overtaken at {overtaken_at:.3f}")

    def check_flows(self, flows: list[dict]) -> None:
        """Compares the final answer of `GET flows` with the frames. Call after check_events."""
        tables: dict[str, dict[int, dict]] = {}
        client_flows = {client: flow for flow, client in self._clients.items()}
        for entry in flows:
            endpoints = {encode_endpoint(entry[end], entry[f"{end}_port"])
                         for end in ("source", "destination") if entry[end]}
            # The meter also counts the unsolicited packets, as flows of their own.
            if entry["vswitch"] == "meter" and SERVICE_ENDPOINT not in endpoints:
                continue
            for flow in {self._outside_flows.get((PROTOCOLS[entry["protocol"]], endpoint))
                         if entry["vswitch"] == "balancer" else client_flows.get(endpoint)
                         for endpoint in endpoints} - {None}:
                table = tables.setdefault(entry["vswitch"], {})
                if flow in table:
                    self._report("flow_listed_twice", str(entry))
                table[flow] = entry
        totals: dict[str, Counter] = {name: Counter() for name in ("sent", "delivered")}
        for sent in self._sent.values():
            if sent.kind == SENT:
                for name in totals if sent.sequence in self._delivered else ("sent",):
                    totals[name][sent.flow, "packets"] += 1
                    totals[name][sent.flow, "bytes"] += sent.length
        for flow, translation in self._translations.items():
            entries = {name: table[flow] for name, table in tables.items() if flow in table}
            if len(entries) < 4:
                self._report("entry_missing", f"flow {flow} is only in {sorted(entries)}")
                continue
            if flow in self._connected_flows and entries["firewall"]["state"] != "established":
                self._report("tcp_state", f"flow {flow} is listed as {entries['firewall']}")
            address, _, port = entries["balancer"]["backend"].partition(":")
            nat = entries["nat"]
            if translation != (encode_endpoint(nat["outside_address"], nat["outside_port"]),
                               encode_endpoint(address, int(port))):
                self._report("translation_changed", f"flow {flow} is listed as {entries}")
            for unit in ("packets", "bytes"):
                low, high = totals["delivered"][flow, unit], totals["sent"][flow, unit]
                if not low <= int(entries["meter"][unit]) <= high:
                    self._report("meter", f"flow {flow}: {entries['meter'][unit]} {unit} counted, "
                                          f"{low} delivered, {high} sent")
