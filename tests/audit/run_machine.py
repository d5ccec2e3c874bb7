"""Runs one machine of an audit: its Zinnia program, if it has one, and its fault monitor."""
import argparse
import shutil
import subprocess
import time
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


def corrupt_store(data_directory: Path) -> None:
    """Overwrites bytes in the first pages of etcd's logs and databases."""
    for path in [*data_directory.rglob("*.wal"), *data_directory.rglob("db")]:
        with path.open("r+b") as file:
            for offset in range(10_000, min(path.stat().st_size, 1 << 20), 50_000):
                file.seek(offset)
                file.write(b"\xa5" * 64)


def prepare_disk(disk: str, data_directory: Path, saved_directory: Path) -> str:
    """Makes the disk current, corrupt, empty, or old: as the previous crash left it.

    Returns the resulting kind, which is empty if no old disk was saved.
    """
    previous_directory = saved_directory.with_suffix(".previous")
    shutil.rmtree(previous_directory, ignore_errors=True)
    if saved_directory.exists():
        saved_directory.rename(previous_directory)
    if data_directory.exists():
        shutil.copytree(data_directory, saved_directory)
    if disk == "corrupt":
        corrupt_store(data_directory)
    if disk in ("current", "corrupt"):
        return disk
    shutil.rmtree(data_directory)
    if disk == "old" and previous_directory.exists():
        shutil.copytree(previous_directory, data_directory)
    # Without this, the next power loss truncates the restored files.
    subprocess.run(["sync", "-f", data_directory.parent], check=True)
    return disk if data_directory.exists() else "empty"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other arguments go to the program.")
    parser.add_argument("layout", type=Path)
    parser.add_argument("name", help="the machine in the layout")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--disk", choices=["current", "old", "empty", "corrupt"], default="current",
                        help="the state in which a controller finds its data directory")
    parser.add_argument("--saved-disks", type=Path, required=True,
                        help="a directory for old disks that keeps unsynchronized writes")
    arguments, program_arguments = parser.parse_known_args()
    layout = load_layout(arguments.layout)
    machine = layout.machines[arguments.name]
    note, program = machine.role, None
    if machine.role == "controller":
        disk = prepare_disk(arguments.disk, arguments.data_directory,
                            arguments.saved_disks / machine.name)
        note += f" with {disk} disk"
    start_time = time.time()
    if machine.role != "client":
        command = build_command(layout, machine, arguments.data_directory) + program_arguments
        with (arguments.log_directory / f"{machine.name}.log").open("a") as log:
            program = subprocess.Popen(command, stdout=log, stderr=log)
    monitor_faults(layout, machine.name, arguments.log_directory, note, program, start_time)


if __name__ == "__main__":
    main()
