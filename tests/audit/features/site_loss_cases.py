"""Repeated recoveries from a remote replica, as docs/site-loss.md describes them."""
import time

from features import faults
from features.audit import Audit
from features.client import Client
from features.cluster import CONTROLLERS, Topology, wait_until
from features.placement_cases import check_placement, list_primary_sites
from features.record_checker import GatewayFault, GatewayFaults, RecordChecker
from features.registry import register_case
from features.tenants import build_tenant
from frames import get_protocol
from records import CONNECTED, OUTSIDE, RECEIVED, read_events
from tcp_endpoint import SYN

# So few that a NAT which forgets a mapping soon reuses its port.
NAT_PORTS = {"ports": "1024-2623", "recovery_ports": 1200}
MAX_COPY_AGE_S = 1


def lose_site(audit: Audit, site: str) -> GatewayFault:
    """First cuts `site` off from the other hosts, so that the copy lacks many mappings."""
    cluster = audit.cluster
    names = cluster.list_site_switches(site)
    others = [name for name in cluster.hosts if name not in names]
    start_time = time.time()
    with faults.drop_packets(audit, names, others):
        time.sleep(2)
        with faults.drop_packets(audit, names, cluster.gateways + CONTROLLERS):
            wait_until(lambda: cluster.api.call_any("POST", f"/sites/{site}/recover", {
                "accept_state_loss": True})[1].get("vswitches"), f"recovery of site {site}")
            audit.wait_for_traffic(f"the recovery of site {site}")
            recovery_time = time.time()
            audit.wait_for_protection()
    audit.verdict.counts.update(["faults", "site_recoveries"])
    cluster.wait_for_connections()
    audit.wait_for_protection()
    time.sleep(5)
    return GatewayFault("", True, start_time, recovery_time)


class SiteLosses(GatewayFaults):
    def list_fault_windows(self, _activations: list) -> list[tuple[float, float]]:
        return [(fault.start_time, fault.recovery_time) for fault in self._faults]


def check_recovered_tenant(audit: Audit, client: Client, losses: list[GatewayFault]) -> None:
    """No outside port serves two flows, and flows that the copies had keep every other promise."""
    events = [event for event in read_events(client.record_path) if event.kind != CONNECTED]
    owners: dict[tuple[int, int], int] = {}
    for event in events:
        if event.kind == RECEIVED and event.side == OUTSIDE:
            owner = owners.setdefault((get_protocol(event), event.source), event.flow)
            if owner != event.flow:
                audit.verdict.add_violation("port_shared", f"{event} has the port of flow {owner}")
    start_times = {event.flow: event.time for event in reversed(events)}
    handshake_times = {event.flow: event.time for event in events if event.tcp_flags & SYN}
    lost_flows = {flow for flow, start_time in start_times.items() for loss in losses
                  if start_time < loss.recovery_time
                  and handshake_times.get(flow, start_time) > loss.start_time - MAX_COPY_AGE_S}
    audit.verdict.counts["flows_exempted_by_site_losses"] += len(lost_flows)
    checker = RecordChecker(client.tenant, SiteLosses(client.tenant, losses))
    checker.check_events(event for event in events if event.flow not in lost_flows)
    audit.verdict.merge(checker.verdict)


@register_case(Topology({"a": (3, 0), "b": (3, 0), "d": (3, 0), "e": (0, 2)}))
def audit_site_loss(audit: Audit, _duration_s: float) -> None:
    """Loses the slice's `site`, and then the site in which it has recovered."""
    losses: list[GatewayFault] = []
    audit.check_tenant = lambda client: check_recovered_tenant(audit, client, losses)
    audit.start_tenants(build_tenant(0, "ge1", "ge2", site="a", nat_settings=NAT_PORTS,
                                     settings={"remote_replica": True}))
    time.sleep(3)
    losses.append(lose_site(audit, "a"))
    problems = audit.call_api("GET", "/status")["problems"]
    audit.check_condition(any("its site a" in problem for problem in problems), "problem_unlisted",
                          f"no problem names the displaced vswitches: {problems}")
    edge = audit.list_shards("tenant0")[0]
    losses.append(lose_site(audit, audit.cluster.machines[edge["primary"]].site))
    audit.require_operation({"rebalance": {}})
    audit.wait_for_protection()
    check_placement(audit, list_primary_sites(audit, "tenant0"), {"a"}, "sites after a rebalance")
