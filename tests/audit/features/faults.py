"""Faults. Each function injects one, requires traffic where it is promised, and ends the fault.

`host` is a switch that has a role in the round's operation.
"""
import contextlib
import shutil
import signal
import time
from typing import Iterator

from features.audit import Audit
from features.cluster import CONTROLLERS, wait_until
from features.network import build_drop_rule, set_drop_rules
from features.record_checker import GatewayFault
from namespace_lab import restart_gateway
from run_machine import prepare_disk


@contextlib.contextmanager
def crash_machines(audit: Audit, *names: str) -> Iterator[None]:
    audit.log_event(f"crash of {names}")
    for name in names:
        audit.cluster.kill_process(name)
    yield
    for name in names:
        audit.cluster.start_process(name)


@contextlib.contextmanager
def pause_machines(audit: Audit, *names: str) -> Iterator[None]:
    audit.log_event(f"pause of {names}")
    for name in names:
        audit.cluster.send_signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            audit.cluster.send_signal(name, signal.SIGCONT)


@contextlib.contextmanager
def drop_packets(audit: Audit, sources: list[str], destinations: list[str],
                 is_one_way: bool = False, loss_percent: int = 100) -> Iterator[None]:
    audit.log_event(f"{loss_percent}% loss from {sources} to {destinations}, {is_one_way=}")
    first, second = map(audit.cluster.list_machines, (sources, destinations))
    table_name = f"from_{sources[0]}_to_{destinations[0]}"
    set_drop_rules(table_name, [build_drop_rule(first, second, loss_percent),
                                build_drop_rule(second, first, loss_percent)][:2 - is_one_way])
    yield
    set_drop_rules(table_name, [])


def list_other_switches(audit: Audit, name: str) -> list[str]:
    return [other for other in audit.cluster.hosts + audit.cluster.gateways if other != name]


def hold_fault(audit: Audit) -> None:
    """Keeps a third of the faults too short for a repair, and the others until traffic passes."""
    if audit.random.random() < 1 / 3:
        time.sleep(audit.random.uniform(0.02, 0.4))
    else:
        audit.wait_for_traffic("the fault")
        time.sleep(audit.random.uniform(0, 1))


def crash_host(audit: Audit, host: str) -> None:
    with crash_machines(audit, host):
        hold_fault(audit)


def pause_host(audit: Audit, host: str) -> None:
    with pause_machines(audit, host):
        hold_fault(audit)


def partition_host(audit: Audit, host: str) -> None:
    others = list_other_switches(audit, host) + audit.random.choice([[], CONTROLLERS])
    with drop_packets(audit, [host], others):
        hold_fault(audit)


def partition_host_one_way(audit: Audit, host: str) -> None:
    sides = audit.random.sample([[host], list_other_switches(audit, host)], 2)
    with drop_packets(audit, *sides, is_one_way=True):
        hold_fault(audit)


def partition_host_partially(audit: Audit, host: str) -> None:
    with drop_packets(audit, [host], audit.random.sample(list_other_switches(audit, host), 2)):
        time.sleep(audit.random.uniform(0.2, 2.5))


def degrade_host(audit: Audit, host: str) -> None:
    with drop_packets(audit, [host], list_other_switches(audit, host), loss_percent=20):
        hold_fault(audit)


def terminate_host(audit: Audit, host: str) -> None:
    audit.cluster.send_signal(host, signal.SIGTERM)
    exit_code = audit.cluster.processes.pop(host).wait()
    audit.check_condition(not exit_code, "program_exited", f"{host}: {exit_code} after SIGTERM")
    audit.cluster.start_process(host)


def pause_two_hosts(audit: Audit, host: str) -> None:
    """Traffic may wait, but nothing may be lost. Two adjacent primaries could skip packets."""
    others = [view["name"] for view in audit.call_api("GET", "/switches")["switches"]
              if view["backups"] and not view["primaries"] and view["name"] != host]
    with pause_machines(audit, host, *others[:1]):
        time.sleep(audit.random.uniform(0.5, 2.5))


def crash_host_without_controllers(audit: Audit, host: str) -> None:
    with pause_machines(audit, *CONTROLLERS):
        crash_host(audit, host)


def restart_controller(audit: Audit, _host: str) -> None:
    """The disk is current, empty, or as at the controller's previous crash."""
    name, directory = audit.random.choice(CONTROLLERS), audit.cluster.directory
    with crash_machines(audit, name):
        hold_fault(audit)
        disk = prepare_disk(audit.random.choice(["current", "old", "old", "empty"]),
                            directory / name, directory / "saved" / name)
        audit.verdict.counts[f"controller_restarts_with_{disk}_disk"] += 1


def restart_controllers(audit: Audit, _host: str) -> None:
    with crash_machines(audit, *CONTROLLERS):
        audit.wait_for_traffic("the crash of all controllers")


def partition_controller(audit: Audit, _host: str) -> None:
    name, *others = audit.random.sample(CONTROLLERS, len(CONTROLLERS))
    with drop_packets(audit, [name], others):
        status, _ = audit.cluster.api.call_controller(name, "GET", "/settings")
        audit.check_condition(status in (0, 503), "minority_answered", f"{name}: {status}")


def restore_store(audit: Audit, _host: str) -> None:
    """Restores one of the two newest backups, and applies each slice as the manual requires."""
    cluster = audit.cluster
    paths = sorted(cluster.directory.glob("c?/backups/*"), key=lambda path: path.stat().st_mtime)
    backup_path = shutil.copy(audit.random.choice(paths[-2:]), cluster.directory / "store.backup")
    for name in CONTROLLERS:
        cluster.kill_process(name)
    audit.wait_for_traffic("the loss of the store")
    for name in CONTROLLERS:
        shutil.rmtree(cluster.directory / name / "store")
        cluster.start_process(name, "--store-restore", backup_path)
    cluster.wait_for_connections()

    def apply_slice(name: str, spec: dict) -> bool:
        # No slice was deleted since the backup, so no tenant has to be detached.
        cluster.api.call_any("POST", "/slices/_unknown/release")
        return cluster.api.call_any("PUT", f"/slices/{name}", spec)[0] < 300

    for name, spec in audit.specs.items():
        wait_until(lambda: apply_slice(name, spec), f"accepted apply of {name} after the restore")


def restore_store_and_crash_host(audit: Audit, host: str) -> None:
    with pause_machines(audit, *CONTROLLERS):
        crash_host(audit, host)
    restore_store(audit, host)


@contextlib.contextmanager
def record_gateway_fault(audit: Audit, gateway: str, is_crash: bool) -> Iterator[None]:
    """The block must end when traffic has recovered."""
    start_time = time.time()
    yield
    audit.gateway_faults.append(GatewayFault(gateway, is_crash, start_time, time.time()))


def crash_gateway(audit: Audit, _host: str) -> None:
    gateway = audit.random.choice(audit.cluster.gateways)
    with record_gateway_fault(audit, gateway, True):
        with crash_machines(audit, gateway):
            time.sleep(audit.random.uniform(0, 1.5))
        audit.wait_for_traffic(f"the crash of {gateway}")


def crash_gateway_and_host(audit: Audit, host: str) -> None:
    with crash_machines(audit, host):
        crash_gateway(audit, host)


def silence_gateway(audit: Audit, _host: str) -> None:
    """Requires a takeover or an eviction. Beside a drain, each attachment needs three gateways."""
    gateway = audit.random.choice(audit.cluster.gateways)
    with contextlib.ExitStack() as stack:
        with record_gateway_fault(audit, gateway, False):
            stack.enter_context(
                pause_machines(audit, gateway) if audit.random.random() < 0.5
                else drop_packets(audit, [gateway], list_other_switches(audit, gateway)))
            audit.wait_for_traffic(f"the silence of {gateway}")
        time.sleep(audit.random.uniform(0, 0.5))


def pause_gateway(audit: Audit, _host: str) -> None:
    """Exempts no loss, because a standby waits 3 s for a paused process."""
    gateway = audit.random.choice(audit.cluster.gateways)
    with pause_machines(audit, gateway):
        time.sleep(audit.random.uniform(0.4, 2.2))


def partition_fixed_gateway(audit: Audit, _host: str) -> None:
    """Exempts no loss, so no attachment may have a second gateway."""
    gateway = audit.random.choice(audit.cluster.gateways)
    with (pause_machines(audit, gateway) if audit.random.random() < 0.5
          else drop_packets(audit, [gateway], list_other_switches(audit, gateway))):
        time.sleep(audit.random.uniform(0.5, 4))


def restart_gateway_in_place(audit: Audit, _host: str) -> None:
    gateway = audit.random.choice(audit.cluster.gateways)
    audit.log_event(f"restart in place of {gateway}")
    restart_gateway(audit.cluster.processes[gateway].pid,
                    audit.cluster.directory / f"{gateway}.log")


@contextlib.contextmanager
def cut_site_path(audit: Audit) -> Iterator[None]:
    """Cuts the path between the first two sites, and requires a detour."""
    sides = audit.random.sample(
        [audit.cluster.list_site_switches(site) for site in audit.cluster.topology.sites][:2], 2)
    with drop_packets(audit, *sides, is_one_way=audit.random.random() < 0.3):
        audit.wait_for_traffic("the cut between two sites")
        yield
        audit.verdict.counts["detours_observed"] += bool(
            audit.call_api("GET", "/status").get("detours"))


def fail_host_during_detour(audit: Audit, host: str) -> None:
    with cut_site_path(audit):
        audit.random.choice([crash_host, pause_host, partition_host])(audit, host)


def fail_relay(audit: Audit, _host: str) -> None:
    relay = audit.random.choice(
        audit.cluster.list_site_switches(list(audit.cluster.topology.sites)[2]))
    fail_host_during_detour(audit, relay)


HOST_FAULTS = [crash_host, crash_host, pause_host, partition_host, partition_host_one_way,
               partition_host_partially, degrade_host]
CONTROLLER_FAULTS = [restart_controller, restart_controller, restart_controllers,
                     partition_controller]
