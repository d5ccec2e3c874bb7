"""A process that was replaced does not take its name back from a restored store."""

import signal

from controller_group import NAMES
from harness import start_child, wait_until
from switch_group import SwitchGroup


def test_replaced_process_stays_replaced_after_a_restore(tmp_path):
    with SwitchGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.start_switches("s1")
        group.wait_for_switches(["s1"])
        backup = group.write_backup()
        arguments = group.switches["s1"].args[group.switches["s1"].args.index("--") + 1:]
        host = arguments[arguments.index("--listen") + 1].split(":")[0]
        group.stop_switches("s1")

        def start_process(machine, port):
            arguments[arguments.index("--machine") + 1] = machine
            arguments[arguments.index("--listen") + 1] = f"{host}:{port}"
            with open(tmp_path / f"{machine}.log", "wb") as log:
                group.switches[machine] = start_child(arguments, stderr=log)
            wait_until(lambda: get_machine() == machine, f"the registration on {machine}")

        def get_machine():
            return group.get_resource("switches/s1")["machine"]

        start_process("former", 7401)
        group.switches["former"].send_signal(signal.SIGSTOP)
        try:
            start_process("replacement", 7402)
        finally:
            group.switches["former"].send_signal(signal.SIGCONT)
        wait_until(lambda: "a later process" in group.read_log("former"), "the refusal")
        # The former process then wins the race for the restored controllers.
        group.stop_switches("replacement")
        refusal = "another process has replaced this one"
        former_count = group.read_log("former").count(refusal)
        group.restart_with_empty_disks("--store-restore", backup)
        wait_until(lambda: group.read_log("former").count(refusal) > former_count
                   or get_machine() != "s1", "the second refusal")
        assert get_machine() == "s1"
