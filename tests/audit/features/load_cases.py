"""Cases for automatic scaling, small tenants beside a flood, and an overloaded tenant."""
import contextlib
import itertools
import socket
import threading
import time

from features import faults
from features.audit import Audit
from features.cluster import PROCESS_CONTEXT, Topology, wait_until
from features.network import limit_delay_line
from features.placement_cases import CAPACITY_ARGUMENTS, PACKET_CAPACITY
from features.registry import register_case
from features.rounds import build_gateway_drain, build_move, build_resharding, run_rounds
from features.tenants import MANUAL_SHARDING, build_feature_spec, build_tenant
from frames import build_frame
from records import INSIDE, SENT, Event
from tenant_traffic import FIRST_CLIENT, SERVICE_ENDPOINT
from verdict import get_time_bucket

FLOOD_FLOW_COUNT = 4096
FLOOD_PHASE_S = 6
# About half of what the overloaded tenant needs.
NARROW_BITS_PER_S = 10_000_000
# Far above a scheduler's round, so that a busy machine does not fail the case.
MAX_MEDIAN_DELAY_BESIDE_FLOOD_S = 0.25


@register_case(Topology({"a": (8, 2)}, host_arguments=CAPACITY_ARGUMENTS))
def audit_automatic_scaling(audit: Audit, duration_s: float) -> None:
    """Raises and lowers the load, and strikes each split or merge that it observes."""
    def reaches_shard_counts(is_expected) -> bool:
        for move in audit.call_api("GET", "/moves?limit=1")["moves"]:
            if ("resharding" in move and move["id"] not in struck_ids
                    and move["source"] in audit.cluster.hosts):
                struck_ids.add(move["id"])
                audit.verdict.counts.update(["faults", "automatic_reshardings_struck"])
                audit.random.choice(faults.HOST_FAULTS)(audit, move["source"])
                audit.cluster.wait_for_connections()
                audit.wait_for_protection()
        return all(is_expected(audit.count_shards("tenant0", name))
                   for name in ("edge", "balancer"))

    def consolidate_shards() -> bool:
        operation = audit.start_operation({"consolidate": {}})
        has_merged = reaches_shard_counts(lambda count: count == 1)
        audit.finish_operation(operation)
        time.sleep(0 if has_merged else 2)
        return has_merged

    struck_ids: set[str] = set()
    audit.start_tenants(build_tenant(0, "ga1", "ga2", sharding={"min_shards": 1, "max_shards": 4}))
    controls, deadline = audit.clients[0].controls, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        controls.packets_per_s = round(1.1 * PACKET_CAPACITY)
        wait_until(lambda: reaches_shard_counts(lambda count: count > 1), "automatic split")
        controls.packets_per_s = round(0.1 * PACKET_CAPACITY)
        wait_until(consolidate_shards, "merge by a consolidation")
        audit.verdict.counts["scaling_cycles"] += 1


def run_flood(addresses: list[tuple[str, int]], tenant_number: int, frame_length: int) -> None:
    """Sends to the first of `addresses` as fast as it reads, and discards the second's frames."""
    def discard_frames() -> None:
        while receiver.recv_into(buffer):
            pass

    receiver, sender = (socket.create_connection(address) for address in reversed(addresses))
    buffer = bytearray(1 << 20)
    threading.Thread(target=discard_frames, daemon=True).start()
    frames = b"".join(frame_length.to_bytes(4, "big") + build_frame(Event(
        SENT, INSIDE, 0, tenant_number, flow, 0, FIRST_CLIENT + (flow % 128 << 16) + flow // 128,
        SERVICE_ENDPOINT, frame_length)) for flow in range(FLOOD_FLOW_COUNT))
    while True:
        sender.sendall(frames)


@register_case(Topology({"a": (4, 2)}))
def audit_flood(audit: Audit, duration_s: float) -> None:
    """A tenant saturates the gateways and the switch of small ones."""
    @contextlib.contextmanager
    def send_flood(frame_length: int):
        process = PROCESS_CONTEXT.Process(target=run_flood, daemon=True, args=(
            [(cluster.machines[name].address, port)
             for name, port in zip(flooder.gateways, flooder.ports)], flooder.number, frame_length))
        process.start()
        yield
        audit.check_condition(process.is_alive(), "injection_unobserved", "the flood has ended")
        process.kill()
        process.join()
        wait_until(lambda: all(view["packets_per_s"] < 10_000 for view in audit.call_api(
            "GET", "/switches")["switches"]), "end of the flood's backlog")

    def measure_phase(label: str) -> None:
        start_time = time.time() + 1
        time.sleep(1 + FLOOD_PHASE_S)
        phases[label] = range(get_time_bucket(start_time), get_time_bucket(time.time()))
        view = audit.call_api("GET", "/switches/a1")
        audit.log_event(f"{label}: a1 has {view['packets_per_s']:.0f} packets/s, and a CPU "
                        f"utilization of {view['cpu_utilization']:.2f}")

    def check_delays(client) -> None:
        check_intact_tenant(client)
        for label, buckets in phases.items():
            delays_s = sorted(audit.verdict.worst_delays_s[bucket, client.tenant.name]
                              for bucket in buckets)
            description = (f"{client.tenant.name}, {label}: the worst delay of each 0.1 s has the "
                           f"median {delays_s[len(delays_s) // 2]:.3f} s and the maximum "
                           f"{delays_s[-1]:.3f} s")
            audit.log_event(description)
            audit.check_condition(delays_s[len(delays_s) // 2] < MAX_MEDIAN_DELAY_BESIDE_FLOOD_S,
                                  "delayed", description)

    cluster, phases, check_intact_tenant = audit.cluster, {}, audit.check_tenant
    audit.check_tenant = check_delays
    flooder = build_tenant(9, "ga1", "ga2", settings={"limits": {"packets_per_s": 5_000_000,
                                                                 "bits_per_s": 4_000_000_000}})
    audit.apply_slice(build_feature_spec(cluster.layout, flooder))
    audit.start_tenants(*(build_tenant(number, "ga1", "ga2", packets_per_s=500)
                          for number in range(2)))
    for name in audit.specs:
        audit.require_operation({"move": {"slice": name, "to": "a1"}})
    measure_phase("no flood")
    with send_flood(1464):
        measure_phase("flood of 1,464-byte frames")
    with send_flood(64):
        measure_phase("flood of 64-byte frames")
        run_rounds(audit, duration_s / 4, [build_move], [faults.crash_host, faults.pause_host])


@register_case(Topology({"a": (5, 0), "e": (0, 3)}, {"ae": 4}, has_anycast=True))
def audit_vxlan_overload(audit: Audit, duration_s: float) -> None:
    """The ingress queues of VXLAN lanes may drop frames, but must count each one."""
    def check_drop_count(client) -> None:
        check_intact_tenant(client)
        drops = audit.call_api("GET", "/slices/tenant0/statistics")["drops"]
        lost_count = audit.verdict.violations.pop("lost", 0)
        audit.verdict.examples = [example for example in audit.verdict.examples
                                  if not example.startswith("lost")]
        unsolicited_count = audit.verdict.counts["unsolicited_packets"]
        audit.check_condition(
            sum(map(int, drops.values())) == lost_count + unsolicited_count
            and drops.keys() <= {"queue_delay", "queue_full", "policy", "nat_no_mapping"}, "lost",
            f"{lost_count} lost and {unsolicited_count} unsolicited packets, but {drops=}")

    check_intact_tenant, audit.check_tenant = audit.check_tenant, check_drop_count
    tenant = build_tenant(0, "ge1 ge2 ge3", "ge1 ge2 ge3", kind="vxlan_lanes", site="a",
                          sharding=MANUAL_SHARDING, queue_delay_ms=5, packets_per_s=3000)
    audit.start_tenants(tenant)
    deadline = time.monotonic() + duration_s
    for build_request in itertools.cycle([build_move, build_resharding, build_gateway_drain]):
        limit_delay_line(NARROW_BITS_PER_S)
        time.sleep(4)
        request = build_request(audit, tenant)
        operation = audit.start_operation(request)
        time.sleep(3)
        limit_delay_line(100 * NARROW_BITS_PER_S)
        audit.finish_operation(operation)
        if "drain" in request:
            audit.require_operation({"uncordon": request["drain"]["of"]})
        audit.wait_for_traffic("the overload")
        audit.wait_for_protection()
        if time.monotonic() > deadline:
            return
