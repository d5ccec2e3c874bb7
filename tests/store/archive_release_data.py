"""Writes tests/store/data-VERSION.tar.xz with the programs of a release, for test_released_data.py.

The archive has the data directories of c1 to c3, store.backup, and the API's answers in
expected.json. Run it with PYTHONPATH=tests/packets, and ZINNIA_BINARY_DIRECTORY for the command.
"""

import argparse
import json
import pathlib
import subprocess
import tempfile

from controller_group import NAMES
from harness import wait_until
from switch_group import SWITCH_NAMES, build_spec
from upgrade_group import UpgradeGroup


def create_slices(group: UpgradeGroup) -> None:
    firewall = {"firewall": {"rules": [{"action": "allow", "from": "inside"}]}}
    group.apply_slice(build_spec("fixed", "fixed-lan", [firewall]))
    movable = build_spec("movable", "movable-{gateway}")
    movable["attachments"][0].update(gateway="", gateways=["gw1", "gw2"])
    group.apply_slice(movable)
    nat = {"nat": {"pool": ["203.0.113.0/30"]}}
    group.apply_slice({**build_spec("nat", "nat-lan", [nat]), "backups": 1})
    group.run_command("move", "fixed", "--to", "s4")
    group.run_command("rotate-key", "fixed")


def add_later_records(group: UpgradeGroup, level: int) -> dict[str, object]:
    """Returns parts of the API's answers by their paths."""
    group.apply_slice(build_spec("deleted", "deleted-lan"))
    group.run_command("delete", "slice", "deleted")
    group.run_command("cordon", "s3")
    settings = {"max_concurrent_moves": 7}
    assert group.send_request("c1", "api", "/v1/operations", {"configure": settings})
    resources = {"settings": settings, "switches/s3": {"cordoned": True}}
    if level >= 3:
        sharded = build_spec("sharded", "sharded-lan")
        sharded["vswitches"][0]["sharding"] = {"min_shards": 1, "max_shards": 4}
        group.apply_slice(sharded)
        group.run_command("split", "sharded/edge", "--shards", "2")
        resources["reservations"] = {"reservations": [
            {key: view[key] for key in ("slice", "address")}
            for view in group.get_resource("reservations")["reservations"]]}
    return resources


def write_archive(group: UpgradeGroup, programs: list[pathlib.Path]) -> None:
    group.install_programs(programs[0], *NAMES, *SWITCH_NAMES)
    group.start_controllers(*NAMES)
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_voters()
    group.wait_for_switches()
    create_slices(group)
    for directory in programs[1:]:
        group.replace_processes(directory, *NAMES, *SWITCH_NAMES)
        wait_until(lambda: group.send_request("c1", "api", "/v1/upgrade/finalize", {}), "finalize")
    status = group.get_resource("status")
    resources = add_later_records(group, status.get("feature_level", 2))
    group.wait_for_protection()
    expected = {"slices": [group.get_resource(f"slices/{view['name']}")
                           for view in group.get_resource("slices")["slices"]],
                "operations": group.get_resource("operations")["operations"],
                "resources": resources}
    (group.directory / "expected.json").write_text(json.dumps(expected))
    group.write_backup()
    group.stop_controllers(*NAMES)
    archive = pathlib.Path(__file__).parent / f"data-{status['controllers'][0]['version']}.tar.xz"
    subprocess.run(["tar", "-cJf", archive.resolve(), "-C", group.directory, "store.backup",
                    "expected.json", *(f"{name}/store" for name in NAMES)], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=lambda text: pathlib.Path(text).resolve(),
                        help="program directories; the cluster is upgraded through them in order")
    programs = parser.parse_args().programs
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with UpgradeGroup(pathlib.Path(directory)) as group:
            write_archive(group, programs)


if __name__ == "__main__":
    main()
