"""Runs one machine of an audit: its Zinnia program, if it has one, and its fault monitor."""
import argparse
import subprocess
from pathlib import Path

from fault_monitor import monitor_faults
from layout import Layout, Machine, load_layout


def build_command(layout: Layout, machine: Machine, data_directory: Path) -> list[str]:
    controllers = layout.select_machines("controller")
    if machine.role == "controller":
        cluster = ",".join(
            f"{member.name}={member.resolve_endpoint('peer')}:{member.ports['supervisor']}"
            for member in controllers)
        # A loopback address of the layout's own keeps concurrent local audits apart.
        store_address = machine.address if machine.address.startswith("127.") else "127.0.0.1"
        return ["zinnia-controller", "--name", machine.name, "--cluster", cluster,
                "--data-directory", str(data_directory),
                "--api-listen", machine.resolve_endpoint("api"),
                "--switch-listen", machine.resolve_endpoint("switch"),
                "--store-client-listen", f"{store_address}:{machine.ports['store']}"]
    return ["zinnia-switch", "--name", machine.name, "--machine", machine.name,
            "--site", machine.site, "--listen", machine.resolve_endpoint("tunnel"),
            "--controllers", ",".join(member.resolve_endpoint("switch") for member in controllers),
            *(["--gateway"] if machine.role == "gateway" else []), *layout.switch_arguments]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other arguments go to the program.")
    parser.add_argument("layout", type=Path)
    parser.add_argument("name", help="the machine in the layout")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--note", default="", help="logged with the crash that preceded this start")
    arguments, program_arguments = parser.parse_known_args()
    layout = load_layout(arguments.layout)
    machine = layout.machines[arguments.name]
    if machine.role != "client":
        command = build_command(layout, machine, arguments.data_directory) + program_arguments
        with (arguments.log_directory / f"{machine.name}.log").open("a") as log:
            subprocess.Popen(command, stdout=log, stderr=log)
    monitor_faults(layout, machine.name, arguments.log_directory, arguments.note)


if __name__ == "__main__":
    main()
