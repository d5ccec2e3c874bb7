"""Short audits of real processes on one machine."""
import time

import pytest

from local_audit import CONTROLLERS, TIMEOUT_S, LocalAudit, build_loopback_layout

HOSTS = [f"host{index}" for index in range(5)]
# Exceeds the controller's timeout for a handoff.
LONG_PAUSE_S = 8
COPY_BYTES_PER_S = 10_000
# Exceeds the duration of the copy at that rate.
COPY_WAIT_S = 8


@pytest.fixture
def start_audit(tmp_path, request):
    def start(hosts: list[str], targets: list[str], *switch_arguments: str) -> LocalAudit:
        audit = LocalAudit(tmp_path, build_loopback_layout(hosts, targets, list(switch_arguments)))
        request.addfinalizer(audit.kill_all)
        audit.start()
        return audit

    return start


def wait_for_move(audit: LocalAudit, path: str, is_reached) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_reached(move := audit.api.call_any("GET", path)[1]["moves"][0]):
        assert not move["finished_at_s"] and time.monotonic() < deadline, move
        time.sleep(0.02)


def test_moves_and_crashes_keep_every_promise(start_audit):
    audit = start_audit(HOSTS, HOSTS)
    audit.wait_for_operations(100)
    for name in [HOSTS[0], CONTROLLERS[0], HOSTS[1], "gateway1", HOSTS[2]]:
        audit.restart_machine(name)
        audit.wait_for_operations(30)

    verdict = audit.finish()
    assert not verdict.violations, "\n".join(verdict.examples)
    assert verdict.counts["moves_committed"] >= 50
    assert sum(count for name, count in verdict.counts.items() if name.startswith("crashes")) == 5
    assert verdict.counts["tcp_connections"] > 0


def test_commits_after_an_unrecorded_handoff_survive_a_pause_of_the_new_replicas(start_audit):
    hosts = [f"host{index}" for index in range(9)]
    old_set, new_set, other_set = hosts[:3], hosts[3:6], hosts[6:]
    # The source must stay the primary while it is paused.
    audit = start_audit(hosts, [], "--failure-timeout-ms", "20000")
    audit.wait_for_operations(0)

    def request_move(vswitch: str, replica_set: list[str], **options) -> str:
        move = {"slice": "tenant0", "vswitch": vswitch, "to": replica_set[0],
                "backups": replica_set[1:]}
        status, view = audit.api.call_any("POST", "/operations", {"move": move, **options})
        assert status < 300, view
        return f"/operations/{view['id']}"

    for vswitch, replica_set in [("", other_set), ("meter", old_set)]:
        path = request_move(vswitch, replica_set)
        view = audit.api.call_any("GET", path + "?wait_s=60")[1]
        assert view["state"] == "STATE_SUCCEEDED", view
    # The table must span several snapshot chunks, or the copy is not paced.
    while len(audit.api.call_any("GET", "/slices/tenant0/flows?vswitch=meter")[1]["flows"]) < 600:
        time.sleep(0.5)
    # The move must be armed while its source is paused. A snapshot chunk can wait for a commit of
    # the source, so the slow copy ends first, while no controller can arm the move.
    path = request_move("meter", new_set, copy_bytes_per_s=COPY_BYTES_PER_S)
    wait_for_move(audit, path, lambda move: int(move["entries_copied"]) > 0)
    for name in CONTROLLERS:
        audit.pause_machine(name)
    time.sleep(COPY_WAIT_S)
    audit.pause_machine(old_set[0])
    for name in CONTROLLERS:
        audit.resume_machine(name)
    wait_for_move(audit, path, lambda move: move["state"] == "STATE_ARMED")
    # The armed placement reaches every socket, and no controller can then record the handoff.
    time.sleep(0.5)
    for name in CONTROLLERS:
        audit.pause_machine(name)
    audit.resume_machine(old_set[0])
    time.sleep(2)
    for name in new_set:
        audit.pause_machine(name)
    for name in CONTROLLERS:
        audit.resume_machine(name)
    time.sleep(LONG_PAUSE_S)
    for name in new_set:
        audit.resume_machine(name)
    view = audit.api.call_any("GET", path + "?wait_s=60")[1]

    verdict = audit.finish()
    assert not verdict.violations, "\n".join(verdict.examples)
    assert view["state"] == "STATE_SUCCEEDED"
    assert verdict.counts["packets_delivered"] == verdict.counts["packets_sent"]
