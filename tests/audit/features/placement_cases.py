"""Cases for the placement rules of docs/operations.md, under checked traffic."""
from features.audit import Audit
from features.cluster import Topology, wait_until
from features.registry import register_case
from features.tenants import MANUAL_SHARDING, build_tenant

RTT_BOUND = {"max_rtt_ms": 35}
PACKET_CAPACITY = 2000
CAPACITY_ARGUMENTS = ("--capacity-packets-per-s", str(PACKET_CAPACITY))


def list_primary_sites(audit: Audit, slice_name: str) -> set[str]:
    return {audit.cluster.machines[shard["primary"]].site
            for shard in audit.list_shards(slice_name)}


def list_active_gateways(audit: Audit, slice_name: str) -> list[str]:
    return [view["gateway"]
            for view in audit.call_api("GET", f"/slices/{slice_name}")["attachments"]]


def check_placement(audit: Audit, actual: object, expected: object, description: str) -> None:
    audit.check_condition(actual == expected, "wrong_location",
                          f"{description}: expected {expected}, found {actual}")


def check_drain_moves_nothing(audit: Audit, selector: dict) -> None:
    view = audit.run_operation({"drain": {"of": selector}})
    check_placement(audit, (view.get("state"), view.get("moves")), ("STATE_FAILED", []),
                    f"state and moves of the impossible drain of {selector}")


@register_case(Topology({"a": (4, 2), "b": (4, 1), "e": (0, 1)}, {"ab": 60, "ae": 60, "be": 4}))
def audit_placement(audit: Audit, _duration_s: float) -> None:
    audit.start_tenants(build_tenant(0, "ga1", "ga1", site="a", packets_per_s=200,
                                     settings={"site_diversity": True}))
    view = audit.require_operation({"drain": {"of": {"site": "b"}, "allow_degraded": True}})
    check_placement(audit, set(view["safe_to_stop"]), set(audit.cluster.list_site_switches("b")),
                    "safe to stop after the degraded drain")
    check_placement(audit, audit.call_api("GET", "/slices/tenant0")["health"], "HEALTH_DEGRADED",
                    "health without site diversity")
    audit.require_operation({"uncordon": {"site": "b"}})
    audit.wait_for_protection()
    check_placement(audit, {audit.cluster.machines[name].site for shard in
                            audit.list_shards("tenant0") for name in shard["backups"]}, {"b"},
                    "sites of the backups after the uncordon")

    audit.start_tenants(
        build_tenant(1, "ge1", "ge1", sharding=MANUAL_SHARDING, settings=RTT_BOUND,
                     packets_per_s=200),
        build_tenant(2, "ga2 gb1 ga1", "ga2 gb1 ga1", settings=RTT_BOUND, packets_per_s=200))
    audit.require_operation({"split": {"slice": "tenant1", "vswitch": "edge", "shards": 4}})
    check_placement(audit, list_primary_sites(audit, "tenant1"), {"b"}, "sites within max_rtt_ms")

    audit.require_operation({"drain": {"of": {"name": "ga2"}}})
    check_placement(audit, list_active_gateways(audit, "tenant2"), ["ga1", "ga1"],
                    "gateways after a drain")
    audit.run_operation({"drain": {"of": {"name": "ga1"}}})
    check_placement(audit, list_active_gateways(audit, "tenant2"), ["ga1", "ga1"],
                    "gateways when the only standby is beyond max_rtt_ms")
    for name in ("ga1", "ga2"):
        audit.require_operation({"uncordon": {"name": name}})

    audit.start_tenants(build_tenant(3, "ga1 gb1", "ga2 gb1", site="a", packets_per_s=200))
    check_drain_moves_nothing(audit, {"site": "a"})
    audit.require_operation({"uncordon": {"site": "a"}})


def wait_for_overload(audit: Audit, host: str) -> None:
    for controller in audit.cluster.api.controllers:
        wait_until(lambda: audit.cluster.api.call_controller(controller, "GET", f"/switches/{host}")
                   [1].get("packets_per_s", 0) > 1.1 * PACKET_CAPACITY, f"overload of {host}")


@register_case(Topology({"a": (7, 2)}, host_arguments=CAPACITY_ARGUMENTS))
def audit_hotspots(audit: Audit, _duration_s: float) -> None:
    def move_vswitch(number: int, vswitch: str, host: str) -> None:
        audit.require_operation({"move": {"slice": f"tenant{number}", "vswitch": vswitch,
                                          "to": host}})

    def list_primaries() -> list[str]:
        return audit.call_api("GET", "/switches/a1")["primaries"]

    def displace_primaries() -> None:
        audit.require_operation({"drain": {"of": {"name": "a1"}}})
        audit.require_operation({"uncordon": {"name": "a1"}})

    audit.start_tenants(*(build_tenant(number, "ga1", "ga2", packets_per_s=200)
                          for number in range(2)))
    for number in range(2):
        move_vswitch(number, "edge", "a1")
        move_vswitch(number, "balancer", f"a{2 + number}")
    displace_primaries()
    audit.require_operation({"rebalance": {}})
    check_placement(audit, len(list_primaries()), 2, "primaries that returned to a1")
    # The return has started the cooldown of both.
    for client in audit.clients:
        client.controls.packets_per_s = round(0.6 * PACKET_CAPACITY)
    wait_for_overload(audit, "a1")
    audit.require_operation({"rebalance": {}})
    check_placement(audit, len(list_primaries()), 1, "primaries on a1 after its relief")

    audit.clients[0].controls.packets_per_s = audit.clients[1].controls.packets_per_s = 50
    wait_until(lambda: all(view["packets_per_s"] < 200 for view in
                           audit.call_api("GET", "/switches")["switches"]), "end of the load")
    move_vswitch(0, "edge", "a1")
    displace_primaries()
    move_vswitch(1, "edge", "a1")
    audit.clients[1].controls.packets_per_s = round(1.2 * PACKET_CAPACITY)
    wait_for_overload(audit, "a1")
    audit.run_operation({"rebalance": {}})
    check_placement(audit, list_primaries(), ["tenant1/edge"], "primaries on the overloaded a1")
