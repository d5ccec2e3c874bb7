"""A cluster whose processes run the programs of several releases."""

import json
import os
import pathlib
import subprocess

from controller_group import NAMES
from harness import wait_until
from switch_group import SwitchGroup

PREVIOUS_PROGRAMS = pathlib.Path(os.environ.get(
    "ZINNIA_PREVIOUS_BINARY_DIRECTORY",
    pathlib.Path(__file__).parents[2] / ".cache/previous-release/bin"))


class UpgradeGroup(SwitchGroup):
    """Each process starts through its own symbolic link to the programs of one release."""

    def get_program_directory(self, name):
        return self.directory / f"{name}-programs"

    def install_programs(self, programs, *names):
        for name in names:
            self.get_program_directory(name).unlink(missing_ok=True)
            self.get_program_directory(name).symlink_to(programs)

    def restart_in_place(self, name):
        return subprocess.run([self.get_program_directory(name) / "zinnia-switch", "--restart",
                               str(self.switches[name].pid)], stderr=subprocess.PIPE, text=True,
                              check=False)

    def wait_for_protection(self):
        def is_protected(name):
            status = json.loads(self.send_request(name, "api", "/v1/status") or "{}")
            return status.get("quorum") and not status["active_move_count"] and (
                status["protected_vswitch_count"] == status["vswitch_count"])

        self.wait_for_switches()
        wait_until(lambda: all(map(is_protected, NAMES)), "every vswitch protected")

    def wait_for_registration(self, name):
        program = self.get_program_directory(name) / "zinnia-switch"
        version = subprocess.check_output([program, "--version"], text=True).split()[-1]
        wait_until(lambda: self.get_resource(f"switches/{name}")["version"] == version,
                   f"{name} registered with version {version}")

    def replace_processes(self, programs, *names):
        for name in names:
            self.install_programs(programs, name)
            if name in NAMES:
                self.stop_controllers(name)
                self.start_controller(name)
                self.wait_for_voters()
            elif name.startswith("gw"):
                result = self.restart_in_place(name)
                assert result.returncode == 0, result.stderr
                self.wait_for_registration(name)
            else:
                self.run_command("drain", name)
                self.stop_switches(name)
                self.start_switches(name)
                self.wait_for_registration(name)
                self.run_command("uncordon", name)
            self.wait_for_protection()
