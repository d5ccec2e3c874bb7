"""Cases that combine features with random operations and faults."""
import dataclasses
import time

from features import faults, updates
from features.audit import Audit
from features.cluster import CONTROLLERS, Topology
from features.faults import CONTROLLER_FAULTS, HOST_FAULTS
from features.registry import register_case
from features.rounds import (build_attachment_move, build_fleet_operation, build_gateway_drain,
                             build_host_drain, build_move, build_resharding, run_round, run_rounds,
                             run_second_operation)
from features.tenants import MANUAL_SHARDING, build_feature_spec, build_tenant

ONE_SITE = Topology({"a": (6, 3)})
ALL_GATEWAYS = "ga1 ga2 ga3"
ONE_BACKUP = {"backups": 1}
SHARD_REQUESTS = [build_resharding] * 4 + [build_move, build_host_drain, build_fleet_operation]
LANE_REQUESTS = [build_resharding, build_gateway_drain, build_gateway_drain, build_move]
SMOKE_TENANT = build_tenant(0, "ga1 ga2", "ga1 ga2", "ga1 ga2", kind="stream_lanes",
                            sharding=MANUAL_SHARDING, packets_per_s=500)


@register_case(Topology({"a": (4, 2)}))
def audit_smoke(audit: Audit, _duration_s: float) -> None:
    """Fixed steps for the default test run. None exempts a loss."""
    audit.start_tenants(SMOKE_TENANT)
    audit.require_operation({"split": {"slice": "tenant0", "vswitch": "edge"}})
    audit.wait_for_protection()
    with faults.crash_machines(audit, audit.list_shards("tenant0")[0]["primary"]):
        audit.wait_for_traffic("the crash of a primary")
    audit.verdict.counts["faults"] += 1
    audit.cluster.wait_for_connections()
    audit.wait_for_protection()
    audit.require_operation({"drain": {"of": {"name": "ga1"}}})
    audit.require_operation({"merge": {"slice": "tenant0", "vswitch": "edge"}})
    audit.wait_for_traffic("the merge")


@register_case(ONE_SITE)
def audit_shards(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(build_tenant(0, "ga1", "ga2", sharding=MANUAL_SHARDING),
                        build_tenant(1, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING))
    run_rounds(audit, duration_s, SHARD_REQUESTS, HOST_FAULTS + [
        faults.terminate_host, faults.pause_two_hosts, faults.crash_host_without_controllers,
        faults.partition_fixed_gateway, faults.crash_gateway, faults.restart_gateway_in_place])


@register_case(ONE_SITE)
def audit_one_backup(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING, settings=ONE_BACKUP),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING,
                     settings=ONE_BACKUP))
    run_rounds(audit, duration_s, SHARD_REQUESTS, HOST_FAULTS + [faults.terminate_host])


@register_case(ONE_SITE)
def audit_stream_lanes(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes",
                     sharding=MANUAL_SHARDING))
    run_rounds(audit, duration_s, LANE_REQUESTS, HOST_FAULTS + [
        faults.crash_gateway, faults.silence_gateway, faults.restart_gateway_in_place])


def check_routed_lane_refusals(audit: Audit) -> None:
    """No request may start a split or merge in a slice whose VXLAN lanes have `addresses`."""
    bridged, routed = (client.tenant for client in audit.clients)
    audit.require_operation({"split": {"slice": bridged.name, "vswitch": "edge", "shards": 3}})
    for tenant, limits in [(routed, (1, 4)), (routed, (2, 3)), (routed, (3, 3)), (routed, (1, 1)),
                           (routed, None), (bridged, (1, 4)), (bridged, (2, 2)), (bridged, None)]:
        spec = build_feature_spec(audit.cluster.layout, dataclasses.replace(
            tenant, kind=routed.kind,
            sharding=limits and dict(zip(("min_shards", "max_shards"), limits))))
        status, reply = audit.cluster.api.call_any("POST", f"/slices/{tenant.name}/check", spec)
        audit.log_event(f"routed {tenant.name} with shard limits {limits}: {reply.get('error')}")
        audit.check_condition(status in (400, 409), "unsafe_request_accepted",
                              f"routed {tenant.name} with shard limits {limits}: {status}")
    for kind in ("split", "merge"):
        reply = audit.start_operation({kind: {"slice": routed.name, "vswitch": "edge"}})
        audit.check_condition("error" in reply, "unsafe_request_accepted", f"{kind}: {reply}")


@register_case(Topology({"a": (5, 3)}, has_anycast=True))
def audit_vxlan_lanes(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, ALL_GATEWAYS, ALL_GATEWAYS, kind="vxlan_lanes", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="routed_vxlan_lanes",
                     sharding={"min_shards": 2, "max_shards": 2}))
    check_routed_lane_refusals(audit)
    run_rounds(audit, duration_s, LANE_REQUESTS, HOST_FAULTS + [
        faults.crash_gateway, faults.silence_gateway, faults.silence_gateway,
        faults.restart_gateway_in_place, faults.restore_store])


@register_case(ONE_SITE)
def audit_standbys(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(build_tenant(0, "ga1 ga2 ga3", "ga2 ga3 ga1", "ga3 ga1 ga2"),
                        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, settings=ONE_BACKUP))
    run_rounds(audit, duration_s, [build_attachment_move, build_gateway_drain, build_move],
               HOST_FAULTS + [faults.crash_gateway, faults.silence_gateway] * 2)


@register_case(ONE_SITE)
def audit_gateway_pauses(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(build_tenant(0, "ga1 ga2 ga3", "ga2 ga3 ga1", "ga3 ga1 ga2"),
                        build_tenant(1, "ga1 ga2", "ga1 ga2", settings=ONE_BACKUP))
    run_rounds(audit, duration_s, [build_attachment_move, build_gateway_drain, build_move],
               [faults.pause_gateway], updates=(None, updates.change_rules))


@register_case(ONE_SITE)
def audit_rings(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1 ga2 ga3", "ga2 ga3 ga1", has_rings=True),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING,
                     has_rings=True))
    run_rounds(audit, duration_s, LANE_REQUESTS,
               [faults.crash_host, faults.crash_gateway, faults.silence_gateway,
                faults.restart_gateway_in_place, faults.restore_store],
               updates=(None, updates.change_rules))


@register_case(ONE_SITE)
def audit_contracts(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1 ga2 ga3", "ga2 ga3 ga1", "ga3 ga1 ga2",
                     contract={"committed_packets_per_s": 10_000, "weight": 4}),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, contract={"committed_packets_per_s": 500}),
        build_tenant(2, "ga1 ga2 ga3", "ga2 ga3 ga1"))
    run_rounds(audit, duration_s, [build_attachment_move, build_gateway_drain, build_move],
               HOST_FAULTS + [faults.crash_gateway, faults.restart_gateway_in_place,
                              faults.restore_store],
               updates=(None, updates.change_rules))


@register_case(ONE_SITE)
def audit_backlogs(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING),
        build_tenant(2, "ga1", "ga2", sharding=MANUAL_SHARDING, settings=ONE_BACKUP))
    run_rounds(audit, duration_s, SHARD_REQUESTS + [build_gateway_drain], HOST_FAULTS,
               has_backlog=True)
    audit.check_condition(audit.verdict.counts["backlogs_above_20_mb"], "injection_unobserved",
                          "no backlog exceeded 20 MB inside the fabric")


@register_case(ONE_SITE)
def audit_restores(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING))
    run_rounds(audit, duration_s, SHARD_REQUESTS,
               [faults.restore_store, faults.restore_store, faults.restore_store_and_crash_host])


@register_case(ONE_SITE)
def audit_controllers(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, ALL_GATEWAYS, ALL_GATEWAYS, ALL_GATEWAYS, settings=ONE_BACKUP),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING))
    run_rounds(audit, duration_s, SHARD_REQUESTS + [build_gateway_drain],
               CONTROLLER_FAULTS + [faults.restore_store] * 2)


@register_case(Topology({"a": (4, 2), "b": (4, 2), "r": (2, 0)}, {"ab": 6, "ar": 4, "br": 8}))
def audit_detours(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "gb1", "gb2", site="a", sharding=MANUAL_SHARDING, packets_per_s=400),
        build_tenant(1, "ga1 ga2", "gb1 gb2", kind="stream_lanes", site="b",
                     sharding=MANUAL_SHARDING, packets_per_s=400))
    run_rounds(audit, duration_s, [build_resharding, build_resharding, build_host_drain],
               [faults.fail_host_during_detour, faults.fail_relay])
    audit.check_condition(audit.verdict.counts["detours_observed"], "injection_unobserved",
                          "the status never listed a detour")


@register_case(ONE_SITE)
def audit_updates(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING))
    run_rounds(audit, duration_s, SHARD_REQUESTS, HOST_FAULTS + [faults.restart_controller],
               updates=[updates.change_backup_count, updates.change_rules, updates.change_chain,
                        updates.change_chain, updates.change_lanes, updates.rotate_key,
                        run_second_operation])


@register_case(ONE_SITE)
def audit_double_faults(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(
        build_tenant(0, "ga1", "ga2", "ga3", sharding=MANUAL_SHARDING),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", sharding=MANUAL_SHARDING),
        build_tenant(2, "ga1 ga2", "ga2 ga3", "ga3 ga1"))
    run_rounds(audit, duration_s, SHARD_REQUESTS, [
        faults.crash_gateway_and_host, faults.crash_gateway_and_host, faults.pause_two_hosts,
        faults.crash_host_without_controllers])


@register_case(Topology({"a": (3, 0), "b": (4, 0), "e": (0, 2)}, {"ab": 6, "ae": 2, "be": 8}))
def audit_site_diversity(audit: Audit, duration_s: float) -> None:
    audit.start_tenants(build_tenant(
        0, "ge1 ge2", "ge1 ge2", "ge1 ge2", kind="stream_lanes", site="a", sharding=MANUAL_SHARDING,
        settings={"site_diversity": True}, packets_per_s=500))
    run_rounds(audit, duration_s, [build_resharding, build_resharding, build_gateway_drain],
               HOST_FAULTS)


@register_case(Topology({"a": (5, 3), "b": (3, 0)}, {"ab": 6}))
def audit_remote_replicas(audit: Audit, duration_s: float) -> None:
    fields = {"site": "a", "packets_per_s": 500}
    audit.start_tenants(
        build_tenant(0, ALL_GATEWAYS, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes", **fields,
                     sharding={"min_shards": 3, "max_shards": 3},
                     settings={"remote_replica": True}),
        build_tenant(1, "ga1", "ga2", **fields, settings={"remote_replica": True, **ONE_BACKUP}))
    blockers = audit.require_operation({"consolidate": {}})["blockers"]
    audit.check_condition(not blockers, "operation_failed", f"consolidation with {blockers}")
    audit.wait_for_protection()
    run_rounds(audit, duration_s, [build_move, build_host_drain, build_fleet_operation],
               HOST_FAULTS + [faults.terminate_host, faults.restore_store])


def change_release(audit: Audit, name: str) -> None:
    """Upgrades machine `name`, or rolls it back. Only a gateway is drained first."""
    cluster = audit.cluster
    if name in cluster.gateways:
        audit.require_operation({"drain": {"of": {"name": name}}})
    with faults.crash_machines(audit, name):
        cluster.outdated_names ^= {name}
    cluster.wait_for_connections()
    if name in cluster.gateways:
        audit.require_operation({"uncordon": {"name": name}})
    audit.wait_for_protection()
    audit.verdict.counts["release_changes"] += 1


@register_case(Topology({"a": (5, 2)}, starts_with_previous_release=True))
def audit_upgrade(audit: Audit, duration_s: float) -> None:
    """Upgrades half of the machines, rolls one back, upgrades all, finalizes and then shards."""
    cluster = audit.cluster
    tenants = [build_tenant(0, "ga1 ga2", "ga2 ga1", "ga1 ga2"),
               build_tenant(1, "ga2 ga1", "ga1 ga2", settings=ONE_BACKUP)]
    audit.start_tenants(*tenants)
    names = [name for group in (cluster.hosts, cluster.gateways, CONTROLLERS)
             for name in audit.random.sample(group, (len(group) + 1) // 2)]
    for name in audit.random.sample(names, len(names)):
        change_release(audit, name)
    run_rounds(audit, duration_s / 2, [build_move, build_attachment_move, build_host_drain],
               HOST_FAULTS)
    change_release(audit, names[0])
    for name in audit.random.sample(sorted(cluster.outdated_names), len(cluster.outdated_names)):
        change_release(audit, name)
    with faults.pause_machines(audit, audit.list_shards(tenants[0].name)[0]["primary"]):
        audit.call_api("POST", "/upgrade/finalize")
        time.sleep(1)
    audit.wait_for_protection()
    for _ in range(3):
        run_round(audit, build_move, faults.crash_host)
