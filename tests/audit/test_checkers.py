"""Each rule rejects a modified record, and accepts the record from which it was made."""
from dataclasses import replace

import pytest

from api_checker import ApiChecker
from check_audit import check_faults
from fault_history import Fault, TenantFaults, count_faults, remove_implied_silences
from frames import build_frame, parse_frame
from injections import Injection, remove_single_host_faults, select_injected_faults
from layout import BACKENDS, NAT_POOL, SERVICE, VSWITCHES, Layout, Machine, Tenant
from packet_checker import PacketChecker
from placement_history import PlacementHistory
from records import (CONNECTED, INSIDE, OUTSIDE, RECEIVED, RECEIVED_CORRUPT, SENT,
                     SENT_UNSOLICITED, Event, encode_endpoint)
from run_machine import prepare_disk
from tcp_endpoint import ACK

ROLES = {"client": "client", "gw": "gateway", **dict.fromkeys(["c1", "c2", "c3"], "controller"),
         **dict.fromkeys(["s1", "s2", "s3", "s4"], "host")}
TENANT = Tenant("acme", 1, "client", ["gw", "gw"], [1, 2], [])
LAYOUT = Layout({name: Machine(name, "", "", role, {}) for name, role in ROLES.items()}, [TENANT],
                0, {}, [])
CLIENT = encode_endpoint("10.1.0.1", 2000)
MAPPING = encode_endpoint(NAT_POOL[0], 40000)
BACKEND = encode_endpoint(*BACKENDS[0])


def make_call(time, reply, status=200, body=None):
    return {"controller": "c1", "path": "", "body": body, "start": time, "end": time + 0.1,
            "status": status, "reply": reply}


def make_read(time, generation="1", health="HEALTH_PROTECTED", takeover_count="0", **changes):
    vswitch = {"name": "nat", "primary": "s1", "backups": ["s2", "s3"], "epoch": "2", "term": "1",
               "config_version": "1", "state_lost_at_s": 0, "health": health, **changes}
    return make_call(time, {"slices": [
        {"name": "acme", "generation": generation, "health": health, "vswitches": [vswitch],
         "attachments": [("gw", takeover_count), ("gw", "0")]}]})


def make_move(time, move_state="COMMITTED", to="s1", id="7", **changes):
    return {"id": f"{id}0", "operation_id": id, "slice": "acme", "vswitch": "nat", "source": "s4",
            "target": to, "backups": [], "state": f"STATE_{move_state}", "started_at_s": time,
            "armed_at_s": 0, "finished_at_s": time, **changes}


def make_operation(time, state="SUCCEEDED", move_state="COMMITTED", to="s1", id="7", **changes):
    return make_call(time, {"id": id, "request": {"move": {"to": to}}, "state": f"STATE_{state}",
                            "moves": [make_move(time, move_state, to, id)], **changes},
                     body={"idempotency_key": "key"})


def make_events():
    """Four requests at times 11 to 14, each followed by its arrival, then a reply."""
    events = []
    for sequence in range(1, 5):
        sent = Event(SENT, INSIDE, 10 + sequence, 1, 0, sequence, CLIENT,
                     encode_endpoint(*SERVICE), 100)
        events += [sent, sent._replace(kind=RECEIVED, side=OUTSIDE, time=sent.time + 0.01,
                                       source=MAPPING, destination=BACKEND)]
    return [*events, Event(SENT, OUTSIDE, 15, 1, 0, 5, BACKEND, MAPPING, 100),
            Event(RECEIVED, INSIDE, 15.01, 1, 0, 5, encode_endpoint(*SERVICE), CLIENT, 100)]


def make_flows(**changes):
    entry = {"protocol": "udp", "source": "10.1.0.1", "source_port": 2000,
             "destination": SERVICE[0], "destination_port": SERVICE[1], "packets": "5",
             "bytes": "500", "outside_address": NAT_POOL[0], "outside_port": 40000,
             "backend": "%s:%d" % BACKENDS[0], **changes}
    return [{**entry, "vswitch": name} for name in VSWITCHES[:3]] + [
        {**entry, "vswitch": "balancer", "source": NAT_POOL[0], "source_port": 40000}]


def find_packet_violations(events, flows=None, faults=(), tenant=TENANT, takeover_count="1"):
    """The API shows a failover from s1 to s2 between times 10 and 16."""
    calls = [make_read(10), make_read(16, primary="s2", backups=["s1", "s3"], term="2"),
             make_read(17, takeover_count=takeover_count)]
    checker = PacketChecker(tenant, TenantFaults(LAYOUT, tenant, list(faults),
                                                 PlacementHistory(tenant, calls)))
    checker.check_events(events)
    checker.check_flows(make_flows() if flows is None else flows)
    return set(checker.verdict.violations)


def find_loss_violations(faults):
    """The packet that was sent at time 12 is lost, and the next one arrives at 13.01."""
    events = make_events()
    del events[3]
    return find_packet_violations(events, faults=faults)


def find_api_violations(calls, faults=(), other_calls=(), layout=LAYOUT):
    checker = ApiChecker(layout, "client", [make_read(1), *calls], list(faults))
    checker.check_calls(list(other_calls))
    return set(checker.verdict.violations)


def test_correct_records_pass():
    assert not find_packet_violations(make_events())
    assert not find_api_violations([make_operation(2), make_operation(3), make_read(4)])


@pytest.mark.parametrize("tcp_flags", [0, ACK])
def test_any_changed_byte_of_a_frame_is_detected(tcp_flags):
    event = make_events()[1]._replace(tcp_flags=tcp_flags)
    frame = build_frame(event)
    assert parse_frame(frame, event.side, event.time) == event
    for index in range(len(frame)):
        altered = frame[:index] + bytes([frame[index] ^ 1]) + frame[index + 1:]
        assert parse_frame(altered, event.side, event.time).kind == RECEIVED_CORRUPT


@pytest.mark.parametrize("rule, index, changes", [
    ("cross_tenant", 3, {"tenant": 2}),
    ("corrupt", 3, {"kind": RECEIVED_CORRUPT}),
    ("corrupt", 3, {"length": 99}),
    ("corrupt", 3, {"side": INSIDE}),
    ("corrupt", 3, {"tcp_sequence": 1}),
    ("duplicate", 3, {"sequence": 1}),
    ("delayed", 9, {"time": 18}),
    ("firewall_bypassed", 8, {"kind": SENT_UNSOLICITED}),
    ("untranslated", 1, {"source": CLIENT}),
    ("translation_changed", 3, {"source": MAPPING + 1}),
    ("translation_changed", 3, {"destination": encode_endpoint(*BACKENDS[1])}),
    ("translation_changed", 9, {"destination": CLIENT + 1}),
])
def test_a_modified_event_is_rejected(rule, index, changes):
    events = make_events()
    events[index] = events[index]._replace(**changes)
    assert rule in find_packet_violations(events)


def test_reordering_a_shared_port_and_an_empty_record_are_rejected():
    events = make_events()
    events.insert(5, events.pop(3))
    assert find_packet_violations(events) == {"reordered"}
    events = make_events()
    events[2:4] = [event._replace(flow=1) for event in events[2:4]]
    assert "port_shared" in find_packet_violations(events)
    assert find_packet_violations([]) == {"no_traffic"}


@pytest.mark.parametrize("fault, is_cause", [
    (Fault("crash", "gw", 11.5, 12.5), True),
    (Fault("crash", "gw", 10.5, 11.5), False),
    (Fault("crash", "gw", 13.5, 14), False),
    (Fault("pause", "gw", 12.0, 13), False),
    (Fault("crash", "s1", 12.0, 13), False),
    (Fault("pause", "s1", 12.0, 13), False),
    (Fault("silence", "gw", 12.0, 13, "s1"), False),
    (Fault("crash", "s3", 12.0, 13), False),
    (Fault("crash", "c1", 12.0, 13), False),
])
def test_only_a_crash_of_its_gateway_exempts_the_loss_of_a_packet(fault, is_cause):
    assert find_loss_violations([fault]) == (set() if is_cause else {"lost"})


@pytest.mark.parametrize("restart_time, connection_times, violations", [
    (12.4, [11.01, 12.5], set()),
    (11.5, [11.01, 11.51], {"lost"}),
    (11.5, [11.01, 11.51, 12.5], {"lost"}),
    (11.5, [11.01, 17], {"lost"}),
])
def test_a_crash_exempts_losses_only_until_the_first_connection_after_the_restart(
        restart_time, connection_times, violations):
    """The gateway crashes at time 11, and the packet that was sent at time 12 is lost."""
    events = [*make_events(), *(Event(CONNECTED, side, time, flow=0)
                                for time in connection_times for side in (INSIDE, OUTSIDE))]
    del events[3]
    faults = [Fault("crash", "gw", 11, restart_time)]
    assert find_packet_violations(events, faults=faults) == violations


@pytest.mark.parametrize("faults, takeover_time, is_cause", [
    ([Fault("pause", "gw", 11.9, 13)], 12.1, True),
    ([Fault("pause", "gw", 11.8, 13)], 11.9, False),
    ([Fault("crash", "gw", 11.8, 13)], 11.9, False),
    ([Fault("pause", "gw", 11.9, 13)], 14, False),
    ([Fault("crash", "standby", 11.9, 13)], 14, False),
    ([], 12.1, False),
])
def test_a_takeover_exempts_only_the_losses_since_a_fault_of_the_active_gateway(
        faults, takeover_time, is_cause):
    events = [*make_events(), Event(CONNECTED, INSIDE, takeover_time, flow=1)]
    del events[3]
    tenant = replace(TENANT, gateways=["gw", "other"], standbys=[["standby"], []])
    assert find_packet_violations(events, faults=faults, tenant=tenant) == (
        set() if is_cause else {"lost"})


@pytest.mark.parametrize("isolated_machine, takeover_count, violations", [
    ("gw", "1", set()), ("s1", "1", {"lost"}), ("gw", "0", {"lost"})])
def test_a_takeover_from_a_healthy_gateway_and_a_planned_move_exempt_no_loss(
        isolated_machine, takeover_count, violations):
    events = [*make_events(), Event(CONNECTED, INSIDE, 12.1, flow=1)]
    del events[3]
    faults = select_injected_faults([Fault("silence", "gw", 11.9, 13, "s1")],
                                    [Injection("partition", [isolated_machine], 11.9, 13)])
    tenant = replace(TENANT, gateways=["gw", "other"], standbys=[["standby"], []])
    assert find_packet_violations(events, faults=faults, tenant=tenant,
                                  takeover_count=takeover_count) == violations


def test_a_fault_of_one_host_exempts_no_delay():
    single = Injection("pause", ["s1"], 0, 3)
    others = [Injection("pause", ["gw"], 4, 7), Injection("partition", ["s1", "s2"], 8, 9),
              Injection("crash", ["s1"], 10, 12), Injection("pause", ["s2"], 11, 12),
              Injection("impairment", ["c1"], 0, 3)]
    assert remove_single_host_faults(LAYOUT, [single, *others]) == others


@pytest.mark.parametrize("generation, violations", [
    ("1", {"stale_read"}), ("2", set()), ("3", {"configuration_changed"})])
def test_the_generation_follows_the_live_updates(generation, violations):
    updates = [{**make_call(time, {"slice": {"generation": number}}), "path": "/slices/acme"}
               for time, number in [(0, "1"), (2, "2")]]
    layout = replace(LAYOUT, tenants=[replace(TENANT, has_live_updates=True)])
    assert find_api_violations([*updates, make_read(3, generation)], layout=layout) == violations


@pytest.mark.parametrize("faults, violations", [
    ([Fault("pause", "s1", 15, 17)], set()),
    ([Fault("pause", "s1", 16.2, 16.5)], set()),
    ([Fault("pause", "s1", 15, 15.5)], {"delayed"}),
    ([Fault("pause", "s1", 17.5, 18)], {"delayed"}),
    ([Fault("pause", "c1", 15, 18)], {"delayed"}),
])
def test_a_fault_exempts_only_the_part_of_a_delay_that_it_covers(faults, violations):
    events = make_events()
    events[9] = events[9]._replace(time=18)
    assert find_packet_violations(events, faults=faults) == violations


def test_a_later_crash_does_not_exempt_a_stalled_link():
    events = make_events()[:-1]
    assert not find_packet_violations(events, faults=[Fault("crash", "gw", 16, 17)])
    assert find_packet_violations(events, faults=[Fault("crash", "gw", 18, 19)]) == {"delayed"}


@pytest.mark.parametrize("fault, injection, is_cause", [
    (Fault("silence", "gw", 12.0, 13, "s1"), Injection("partition", ["s1"], 12, 13), True),
    (Fault("silence", "gw", 12.0, 13, "s1"), Injection("partition", ["s2"], 12, 13), False),
    (Fault("silence", "gw", 12.0, 13, "s1"), Injection("partition", ["s1", "gw"], 12, 13), False),
    (Fault("silence", "gw", 12.0, 13, "s1"), Injection("partition", ["s1"], 9, 11.9), False),
    (Fault("silence", "gw", 12.0, 13, "s1"), Injection("pause", ["s1"], 12, 13), False),
    (Fault("silence", "gw", 12.0, 13, "s1"),
     Injection("partition", ["s1"], 12, 13, "outgoing"), True),
    (Fault("silence", "gw", 12.0, 13, "s1"),
     Injection("partition", ["s1"], 12, 13, "incoming"), False),
    (Fault("silence", "gw", 12.0, 16, "s1"), Injection("partition", ["s1"], 15, 16), False),
    (Fault("silence", "gw", 12.0, 13, "s1"),
     Injection("partition", ["s1"], 12, 13, peers=["s2"]), False),
    (Fault("pause", "s1", 12.0, 13), Injection("pause", ["s1"], 12, 13), True),
    (Fault("pause", "s1", 12.0, 13), Injection("pause", ["s2"], 12, 13), False),
])
def test_only_an_injected_fault_exempts_a_delay(fault, injection, is_cause):
    """The first packet is sent at time 11 and arrives at 13.5."""
    events = make_events()
    events[1] = events[1]._replace(time=13.5)
    assert not find_packet_violations(events, faults=[fault])
    assert find_packet_violations(events, faults=select_injected_faults([fault], [injection])) == (
        set() if is_cause else {"delayed"})


def test_an_exit_and_an_injection_without_effect_are_rejected():
    pause, injection = Fault("pause", "s1", 1, 2), Injection("pause", ["s1"], 1, 2)
    assert not check_faults([pause], [injection]).violations
    assert check_faults([pause], []).counts == {"uninjected pause": 1}
    assert check_faults([], [injection]).violations == {"injection_unobserved": 1}
    assert check_faults([Fault("exit", "s1", 1, 1)], []).violations == {"program_exited": 1}


@pytest.mark.parametrize("state, violations", [
    ("established", set()), ("syn_received", {"tcp_state"})])
def test_a_delivered_ack_requires_an_established_connection(state, violations):
    events = [event._replace(tcp_flags=ACK) for event in make_events()]
    assert find_packet_violations(events, make_flows(protocol="tcp", state=state)) == violations


@pytest.mark.parametrize("rule, flows", [
    ("meter", make_flows(packets="4")),
    ("meter", make_flows(packets="6")),
    ("meter", make_flows(bytes="499")),
    ("translation_changed", make_flows(outside_port=1)),
    ("entry_missing", make_flows()[1:]),
    ("flow_listed_twice", make_flows() * 2),
])
def test_a_modified_flow_table_is_rejected(rule, flows):
    assert find_packet_violations(make_events(), flows) == {rule}


@pytest.mark.parametrize("rule, calls", [
    ("stale_read", [make_read(2, epoch="1")]),
    ("stale_read", [make_read(2, term="2"), make_read(3)]),
    ("replica_sets_differ", [make_read(2, primary="s4", term="2")]),
    ("primaries_differ", [make_read(2, primary="s2", backups=["s1", "s3"])]),
    ("replicas_share_machine", [make_read(2, epoch="3", primary="s2")]),
    ("state_lost", [make_read(2, state_lost_at_s=1.5)]),
    ("configuration_changed", [make_read(2, generation="2")]),
    ("configuration_changed", [make_read(2, config_version="2")]),
    ("not_protected", [make_read(2, health="HEALTH_DEGRADED")]),
    ("operation_forgotten", [make_call(2, {}, 404)]),
    ("unexpected_status", [make_call(2, {}, 500)]),
    ("key_started_two_operations", [make_operation(2), make_operation(3, id="8")]),
    ("outcome_changed", [make_operation(2), make_operation(3, "FAILED")]),
    ("operation_unfinished", [make_operation(2, "RUNNING")]),
    ("move_outlives_operation", [make_operation(2, move_state="ARMED")]),
    ("wrong_location", [make_operation(2, to="s2"), make_read(3)]),
    ("wrong_location", [make_operation(2, "CANCELLED", "CANCELLED"), make_read(3)]),
    ("wrong_location", [make_operation(2, "CANCELLED"), make_read(3)]),
    ("drained_machine_in_use",
     [make_operation(2, request={"drain": {"of": {"machine": "s3"}}}), make_read(3)]),
    ("drained_machine_in_use",
     [make_operation(2, request={"drain": {"of": {"machine": "gw"}}}), make_read(3)]),
])
def test_a_modified_answer_is_rejected(rule, calls):
    assert find_api_violations(calls) == {rule}


@pytest.mark.parametrize("other_call, violations", [
    (make_read(2, epoch="1"), {"stale_read"}),
    (make_read(1.15, epoch="1"), set()),
    (make_read(0, backups=["s2", "s4"]), {"replica_sets_differ"}),
])
def test_the_reads_of_all_clients_must_agree(other_call, violations):
    assert find_api_violations([], other_calls=[other_call]) == violations


@pytest.mark.parametrize("other_call, is_cause", [
    (make_operation(2.5, id="8"), True),
    (make_operation(4, id="8"), False),
    (make_operation(2.5, "FAILED", "ABORTED", id="8"), False),
    (make_operation(2.5, to="s3", id="8"), False),
    (make_operation(2.5, id="8", moves=[make_move(1.5, id="8")]), False),
])
def test_only_a_later_commit_to_the_observed_switch_exempts_another_location(other_call, is_cause):
    calls = [make_operation(2, to="s2"), make_read(3)]
    assert find_api_violations(calls, other_calls=[other_call]) == (
        set() if is_cause else {"wrong_location"})


@pytest.mark.parametrize("key, other_time, is_cause", [
    ("key", 11, True), ("key", 9, False), ("other", 11, False)])
def test_an_operation_starts_with_the_first_request_for_its_key(key, other_time, is_cause):
    """The request at time 10 gets no answer. Its move never starts, and fails."""
    failure = make_operation(20, "FAILED", request={"idempotency_key": "key", "move": {"to": "s2"}},
                             moves=[make_move(12, "ABORTED", "s2", started_at_s=0)])
    calls = [make_call(10, {}, 0, {"idempotency_key": key}), failure, make_read(21)]
    assert find_api_violations(calls, other_calls=[make_operation(other_time, id="8")]) == (
        set() if is_cause else {"wrong_location"})


@pytest.mark.parametrize("fault, is_cause", [
    (Fault("crash", "s4", 19.8, 21), True),
    (Fault("silence", "s3", 20, 21, "s4"), True),
    (Fault("silence", "s4", 20, 21, "gw"), True),
    (Fault("silence", "s3", 20, 21, "s2"), False),
    (Fault("silence", "s3", 9, 10, "s4"), False),
    (Fault("silence", "client", 20, 21, "s4"), False),
    (Fault("silence", "s4", 20, 21, "c1"), False),
    (Fault("pause", "s4", 9, 10), False),
])
def test_only_a_concurrent_failure_of_the_target_exempts_another_location(fault, is_cause):
    calls = [make_operation(20, to="s4"), make_read(21)]
    assert find_api_violations(calls, [fault]) == (set() if is_cause else {"wrong_location"})


@pytest.mark.parametrize("target, term, violations", [
    ("s2", "2", set()), ("s2", "1", {"wrong_location"}), ("s4", "2", {"wrong_location"})])
def test_an_election_may_make_the_target_a_backup(target, term, violations):
    calls = [make_operation(2, to=target), make_read(3, term=term)]
    assert find_api_violations(calls) == violations


@pytest.mark.parametrize("start, end, is_cause", [
    (1.5, 1.8, True), (0, 0.5, False), (2.5, 2.8, False)])
def test_a_drained_machine_may_be_named_only_for_a_replica_that_had_crashed(start, end, is_cause):
    calls = [make_operation(2, request={"drain": {"of": {"machine": "s3"}}}), make_read(3)]
    assert find_api_violations(calls, [Fault("crash", "s3", start, end)]) == (
        set() if is_cause else {"drained_machine_in_use"})


@pytest.mark.parametrize("site, violations", [("", {"replicas_share_site"}), ("west", set())])
def test_a_protected_vswitch_with_site_diversity_spans_two_sites(site, violations):
    layout = replace(LAYOUT, tenants=[replace(TENANT, site_diversity=True)],
                     machines={**LAYOUT.machines, "s3": replace(LAYOUT.machines["s3"], site=site)})
    assert find_api_violations([], layout=layout) == violations


def test_only_a_controller_that_hears_a_majority_may_answer():
    silences = [Fault("silence", "c1", 0, 5, peer) for peer in ("c2", "c3")]
    assert not find_api_violations([], silences[:1])
    assert find_api_violations([], silences) == {"minority_answered"}


def test_the_silence_of_a_crashed_machine_is_no_partition():
    faults = [Fault("crash", "s1", 1, 3), Fault("silence", "s2", 0.95, 3.05, "s1"),
              Fault("silence", "s2", 5, 7, "s1"), Fault("silence", "s3", 5.02, 7, "s1")]
    assert count_faults(remove_implied_silences(faults)) == {"crashes": 1, "partitions": 1}


def test_an_old_disk_is_that_of_the_previous_crash(tmp_path):
    data_directory, saved_directory = tmp_path / "data", tmp_path / "saved"
    data_directory.mkdir()
    (data_directory / "log").write_text("first")
    assert prepare_disk("current", data_directory, saved_directory) == "current"
    (data_directory / "log").write_text("second")
    assert prepare_disk("old", data_directory, saved_directory) == "old"
    assert (data_directory / "log").read_text() == "first"
    assert prepare_disk("empty", data_directory, saved_directory) == "empty"
    assert not data_directory.exists()
