"""A process that was replaced does not take its name back from a restored store."""

import signal

import pytest

from controller_group import NAMES
from harness import start_child, wait_until
from switch_group import SwitchGroup


def get_machine(group):
    return group.get_resource("switches/s1")["machine"]


@pytest.fixture(name="group")
def replace_process(tmp_path):
    """Returns a group whose store.backup knows neither the `former` process nor its replacement."""
    with SwitchGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.start_switches("s1")
        group.wait_for_switches(["s1"])
        group.write_backup()
        arguments = group.switches["s1"].args[group.switches["s1"].args.index("--") + 1:]
        host = arguments[arguments.index("--listen") + 1].split(":")[0]
        group.stop_switches("s1")

        def start_process(machine, port):
            arguments[arguments.index("--machine") + 1] = machine
            arguments[arguments.index("--listen") + 1] = f"{host}:{port}"
            with open(tmp_path / f"{machine}.log", "wb") as log:
                group.switches[machine] = start_child(arguments, stderr=log)
            wait_until(lambda: get_machine(group) == machine, f"the registration on {machine}")

        start_process("former", 7401)
        group.switches["former"].send_signal(signal.SIGSTOP)
        try:
            start_process("replacement", 7402)
            yield group
        finally:
            for process in group.switches.values():
                process.send_signal(signal.SIGCONT)


def resume_former_process(group):
    group.switches["former"].send_signal(signal.SIGCONT)
    wait_until(lambda: "a later process" in group.read_log("former"), "the refusal")


def restore_backup(group):
    group.restart_with_empty_disks("--store-restore", group.directory / "store.backup")


def test_replaced_process_stays_replaced_after_a_restore(group):
    resume_former_process(group)
    # The former process then wins the race for the restored controllers.
    group.stop_switches("replacement")
    refusal = "another process has replaced this one"
    former_count = group.read_log("former").count(refusal)
    restore_backup(group)
    wait_until(lambda: group.read_log("former").count(refusal) > former_count
               or get_machine(group) != "s1", "the second refusal")
    assert get_machine(group) == "s1"


def test_process_that_registered_again_registers_with_a_restored_store(group):
    resume_former_process(group)
    group.stop_switches("replacement")
    group.wait_for_switches([])
    group.run_command("delete", "switch", "s1")
    group.wait_for_switches(["s1"])
    restore_backup(group)
    wait_until(lambda: get_machine(group) == "former", "the registration")


def test_late_replacement_takes_its_name_from_the_connected_former_process(group):
    group.stop_controllers(*NAMES)
    group.switches["replacement"].send_signal(signal.SIGSTOP)
    group.switches["former"].send_signal(signal.SIGCONT)
    restore_backup(group)
    group.wait_for_log("switch s1 connected")
    group.switches["replacement"].send_signal(signal.SIGCONT)
    wait_until(lambda: get_machine(group) == "replacement", "the registration")
