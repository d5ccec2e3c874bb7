"""The order, exclusion and resumption of `zinnia rollout`. namespaces/rollout_test.py has load."""

import json
import signal
import subprocess
import time

import pytest

from controller_group import NAMES, PROGRAMS
from harness import TIMEOUT_S, start_child, wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec

# It publishes its environment, and exits with the code that the test writes into a FIFO.
COMMAND = """mkfifo $ZINNIA_MACHINE.code
echo $ZINNIA_CONTROLLERS $ZINNIA_SWITCHES $ZINNIA_GATEWAYS > $ZINNIA_MACHINE.partial
mv $ZINNIA_MACHINE.partial $ZINNIA_MACHINE.started
exit $(timeout 120 cat $ZINNIA_MACHINE.code; rm $ZINNIA_MACHINE.code)"""
LOCATIONS = "--controller-machines=c1,c2,c3"


class RolloutGroup(SwitchGroup):
    """The switches s5 and s6 are in a second site."""

    def get_site(self, name):
        return "west" if name in ("s5", "s6") else "core"

    def list_started_machines(self):
        return sorted(path.stem for path in self.directory.glob("*.started"))

    def expect_commands(self, *machines):
        wait_until(lambda: len(self.list_started_machines()) >= len(machines), machines)
        assert self.list_started_machines() == list(machines)

    def restart_processes(self, *names):
        for name in names:
            if name in NAMES:
                self.stop_controllers(*{name} & set(self.processes))
                self.start_controller(name)
            else:
                self.stop_switches(*{name} & set(self.switches))
                self.start_switches(name)

    def finish_command(self, machine, exit_code=0, restarts=True):
        path = self.directory / f"{machine}.started"
        if restarts:
            self.restart_processes(*path.read_text().split())
        path.unlink()
        path.with_suffix(".code").write_text(str(exit_code))

    def serve_commands(self, *machines):
        for machine in machines:
            self.expect_commands(machine)
            if machine not in NAMES:
                view = self.get_resource(f"switches/{machine}")
                assert view["cordoned"]
                assert view["primaries"] == view["backups"] == view["attachments"] == []
            self.finish_command(machine)

    def list_cordoned_switches(self):
        return [view["name"] for view in self.get_resource("switches")["switches"]
                if view["cordoned"]]


class Rollout:
    def __init__(self, group, *options, command=COMMAND, controllers=NAMES):
        self.log_path = group.directory / f"rollout-{time.monotonic_ns()}.log"
        endpoints = ",".join(group.addresses[name, "api"] for name in controllers)
        with open(self.log_path, "wb") as log:
            self.process = start_child(
                [PROGRAMS / "zinnia", "rollout", *options, "--exec", command, "-o", "json",
                 "--insecure", "--endpoints", endpoints], cwd=group.directory, stderr=log,
                stdout=subprocess.PIPE, env={"XDG_CONFIG_HOME": str(group.directory)})
        group.enter_context(self.process)
        group.callback(self.process.kill)

    def wait_for_log(self, text):
        wait_until(lambda: text in self.log_path.read_text(), text)

    def expect_exit(self, exit_code=0, text=""):
        """Returns the state of each machine."""
        output = self.process.communicate(timeout=TIMEOUT_S)[0] or '{"machines": []}'
        assert self.process.returncode == exit_code, self.log_path.read_text()
        assert text in self.log_path.read_text()
        return {machine["name"]: machine["state"].removeprefix("STATE_").lower()
                for machine in json.loads(output)["machines"]}


@pytest.fixture(name="group")
def start_group(tmp_path_factory):
    # The name is short because of the size limit of a Unix socket address.
    with RolloutGroup(tmp_path_factory.mktemp("g")) as group:
        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES, "s5", "s6")
        group.wait_for_voters()
        group.wait_for_switches(group.switches)
        spec = build_spec("acme", "lan")
        spec["vswitches"][0].update(initial_switch="s1", initial_backups=["s2", "s3"])
        group.apply_slice(spec)
        yield group


def test_a_rollout_stops_at_a_failure_and_resumes_there(group):
    group.run_command("cordon", "s3")
    rollout = Rollout(group, "--machine=s1,s2,s3,s4")
    group.serve_commands("s1")
    for machine in ("s2", "s3"):
        group.expect_commands(machine)
        group.finish_command(machine, exit_code=7)
        states = rollout.expect_exit(1, f"machine {machine}: the command exited with code 7")
        assert (states[machine], states["s4"]) == ("failed", "pending")
        assert machine in group.list_cordoned_switches()
        Rollout(group, "--machine=s4").expect_exit(1, f"left machine {machine} unfinished")
        rollout = Rollout(group, "--machine=s1,s2,s3,s4")
        group.serve_commands(machine)
    group.serve_commands("s4")
    assert rollout.expect_exit() == {"s1": "skipped", "s2": "skipped", "s3": "done", "s4": "done"}
    assert group.list_cordoned_switches() == ["s3"]
    states = Rollout(group, "--machine=s1,s2,s3,s4", "--dry-run").expect_exit()
    assert set(states.values()) == {"pending"}


def test_a_rollout_resumes_after_an_interruption_and_after_a_kill(group):
    rollout = Rollout(group, "--machine=s1,s2,s3")
    group.expect_commands("s1")
    rollout.process.send_signal(signal.SIGINT)
    group.serve_commands("s1")
    assert rollout.expect_exit(1, "interrupted") == {"s1": "done", "s2": "pending", "s3": "pending"}
    rollout = Rollout(group, "--machine=s1,s2,s3")
    group.expect_commands("s2")
    rollout.process.kill()
    rollout.process.wait()
    group.finish_command("s2")
    rollout = Rollout(group, "--machine=s1,s2,s3")
    group.serve_commands("s2", "s3")
    assert rollout.expect_exit()["s1"] == "skipped"
    assert group.list_cordoned_switches() == []


def test_a_resumed_rollout_waits_for_the_former_command(group):
    rollout = Rollout(group, "--machine=s1")
    group.expect_commands("s1")
    rollout.process.kill()
    rollout.process.wait()
    Rollout(group, "--machine=s1", "--take-over", "--timeout=1s",
            command="exit 7").expect_exit(6, "is still running as process")
    rollout = Rollout(group, "--machine=s1")
    rollout.wait_for_log("is still running as process")
    group.serve_commands("s1", "s1")
    assert rollout.expect_exit() == {"s1": "done"}


def test_a_rollout_resumes_machines_with_long_and_non_ascii_names(group):
    machines = {"s5": "h" * 200, "s6": "h\u00f4te"}
    group.get_machine = machines.get
    group.restart_processes(*machines)
    wait_until(lambda: all(group.get_resource(f"switches/{name}")["machine"] == machine
                           for name, machine in machines.items()), "the new machine names")
    options = ("--site=west", "--name=upgrade", "--restart-optional")
    states = Rollout(group, *options, command="test $ZINNIA_SWITCHES = s5").expect_exit(1)
    assert states == {machines["s5"]: "done", machines["s6"]: "failed"}
    states = Rollout(group, *options, command="true").expect_exit()
    assert states == {machines["s5"]: "skipped", machines["s6"]: "done"}
    assert group.list_cordoned_switches() == []


def test_the_wait_for_all_controllers_ignores_the_lease_of_a_stopped_one(group):
    group.run_command("wait", "controllers", "--all")
    group.stop_controllers("c3")
    with pytest.raises(subprocess.CalledProcessError, match="exit status 6"):
        group.run_command("wait", "controllers", "--all", "--timeout=6s")
    group.start_controller("c3")
    subprocess.run([PROGRAMS / "zinnia", "wait", "controllers", "--all", "--insecure",
                    "--endpoints", group.addresses["c1", "api"]], check=True,
                   env={"XDG_CONFIG_HOME": str(group.directory)})
    assert json.loads(group.send_request("c3", "api", "/v1/status"))["quorum"]


def test_a_resumed_rollout_repeats_a_machine_that_another_has_changed(group):
    rollout = Rollout(group, "--site=west")
    group.serve_commands("s5")
    group.expect_commands("s6")
    group.finish_command("s6", exit_code=1)
    rollout.expect_exit(1)
    for options in (["--name=rollback"], []):
        rollout = Rollout(group, "--site=west", *options)
        group.serve_commands(*(("s6", "s5") if options else ("s5", "s6")))
        rollout.expect_exit()


def test_sites_proceed_at_once_only_if_the_controllers_machines_are_known(group):
    rollout = Rollout(group, "--machine=s1,s5")
    group.serve_commands("s1", "s5")
    rollout.expect_exit(0, "one machine at a time")
    rollout = Rollout(group, "--machine=s1,s5", "--controller-machines=c1=s1,c2=s5,c3")
    for machine in ("s1", "s5"):
        group.expect_commands(machine)
        group.finish_command(machine)
    rollout.expect_exit()
    rollout = Rollout(group, "--machine=s1,s5", LOCATIONS)
    group.expect_commands("s1", "s5")
    group.finish_command("s1")
    group.finish_command("s5")
    rollout.expect_exit()


@pytest.mark.parametrize("first, second", [("c2", "c3"), ("s1", "s2"), ("s1", "s1")])
def test_a_rollout_waits_for_another_one(group, first, second):
    rollouts = [Rollout(group, f"--machine={first}", LOCATIONS)]
    group.expect_commands(first)
    rollouts.append(Rollout(group, f"--machine={second}", "--name=second", LOCATIONS))
    rollouts[1].wait_for_log(f"is working on machine {first}")
    group.serve_commands(first, second)
    assert [rollout.expect_exit() for rollout in rollouts] == [{first: "done"}, {second: "done"}]
    assert group.list_cordoned_switches() == []


def test_simultaneous_rollouts_never_overlap(group):
    rollouts = [Rollout(group, "--machine=c1,c2,c3", f"--name={index}", "--restart-optional",
                        command="mkdir lock && sleep 0.2 && rmdir lock") for index in range(4)]
    for rollout in rollouts:
        assert set(rollout.expect_exit().values()) == {"done"}


@pytest.mark.parametrize("first, second", [("c2", "c3"), ("s1", "s2")])
def test_the_next_machine_waits_for_a_restart_after_the_command(group, first, second):
    rollout = Rollout(group, f"--machine={first},{second}")
    group.expect_commands(first)
    group.finish_command(first, restarts=False)
    rollout.wait_for_log(f"{first} has not restarted")
    assert group.list_started_machines() == []
    group.restart_processes(first)
    group.serve_commands(second)
    rollout.expect_exit()


@pytest.mark.parametrize("machine", ["c2", "s1"])
def test_a_stopped_controller_blocks_each_machine_that_may_run_another(group, machine):
    group.stop_controllers("c3")
    rollout = Rollout(group, f"--machine={machine}")
    rollout.wait_for_log("lose its majority, because controller c3 does not answer")
    assert group.list_started_machines() == group.list_cordoned_switches() == []
    group.start_controller("c3")
    group.serve_commands(machine)
    rollout.expect_exit()


def test_a_degraded_vswitch_blocks_its_machines(group):
    group.stop_switches("s4", "s5", "s6", "s3")
    group.wait_for_health("acme", "HEALTH_DEGRADED")
    options = ("--machine=s1", "--allow-degraded")
    Rollout(group, *options, "--timeout=1s").expect_exit(6, "acme/edge is degraded")
    assert group.list_started_machines() == group.list_cordoned_switches() == []
    group.start_switches("s3")
    rollout = Rollout(group, *options)
    group.serve_commands("s1")
    rollout.expect_exit()
    assert len(group.get_resource("slices/acme")["vswitches"][0]["backups"]) == 2


def test_a_dry_run_changes_nothing_and_names_each_blocker(group):
    states = Rollout(group, "--all", "--dry-run").expect_exit(4, "acme/lan, which cannot move")
    assert list(states) == [*NAMES, "gw1", "gw2", "s1", "s2", "s3", "s4", "s5", "s6"]
    Rollout(group, "--all", "--dry-run", "--gateways-in-place").expect_exit()
    assert group.get_resource("operations")["operations"] == group.list_started_machines() == []


def test_no_gateway_is_stopped_before_the_release_of_the_unknown_addresses(group):
    group.run_command("delete", "slice", "acme")
    group.restart_with_empty_disks("--store-restore", group.write_backup())
    group.wait_for_switches(group.switches)
    Rollout(group, "--machine=gw1", "--dry-run").expect_exit(4, "zinnia release _unknown")
    group.run_command("release", "_unknown")
    Rollout(group, "--machine=gw1", "--dry-run").expect_exit()


def test_a_gateway_with_a_fixed_attachment_restarts_in_place(group):
    command = f"{PROGRAMS}/zinnia-switch --restart {group.switches['gw1'].pid}"
    assert Rollout(group, "--machine=gw1", "--gateways-in-place",
                   command=command).expect_exit() == {"gw1": "done"}


def test_unsafe_and_mistaken_requests_are_refused(group):
    Rollout(group, "--site=cor").expect_exit(3, "core")
    Rollout(group, "--machine=s1,s9").expect_exit(3, "s9")
    Rollout(group, "--all", "--exclude=s9").expect_exit(3, "s9")
    Rollout(group, "--machine", "").expect_exit(2)
    Rollout(group).expect_exit(2)
    Rollout(group, "--all", "--controller-machines=c1=s1,c2=s1").expect_exit(4, "no majority")
    Rollout(group, "--all", controllers=NAMES[:2]).expect_exit(4, "reaches controller c3")
    assert group.get_resource("operations")["operations"] == []


def test_a_command_ends_at_the_timeout(group):
    Rollout(group, "--machine=c1", "--timeout=1s", command="sleep 100").expect_exit(6, "timed out")
