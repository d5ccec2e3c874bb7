"""Many moves among many switches, with a slow switch and controllers that fail."""

import json
import os
import pathlib
import subprocess
import tempfile

import pytest

from fleet_support import CONTROLLER_NAMES, SWITCHES_PER_SITE, Fleet

SCENARIO_PATH = pathlib.Path(__file__).parents[2] / "scenarios/ci/update-storm.yaml"


@pytest.fixture(name="fleet")
def start_fleet():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        fleet = Fleet(pathlib.Path(directory), 4 * SWITCHES_PER_SITE)
        yield fleet
        fleet.stop_processes()


def test_every_move_ends_cleanly_without_a_failover(tmp_path):
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia-lab"
    subprocess.run([program, "run", SCENARIO_PATH, "--report", tmp_path / "report"], check=True)
    report = json.loads((tmp_path / "report").read_text())
    moves = report["moves"]
    assert moves["committed"] + moves["aborted"] + moves["refused"] == 300
    assert moves["committed"] >= 270
    assert moves["unrequested"] == 0
    assert report["packets"]["delivered"] == report["packets"]["sent"] > 0


def test_only_the_involved_switches_get_updates(fleet):
    fleet.create_slices(4)
    requests = fleet.plan_moves(5)
    (slice_name,) = {request["move"]["slice"] for request in requests}
    before = fleet.get_vswitches()
    segments = fleet.read_sent_segments()
    fleet.run_moves(requests)
    updated_connections = fleet.read_sent_segments() - segments
    involved_names = {name for views in (before, fleet.get_vswitches())
                      for (owner, _), view in views.items() if owner == slice_name
                      for name in (view["primary"], *view["backups"])} | {"gateway"}
    assert 0 < len(updated_connections) <= len(CONTROLLER_NAMES) * len(involved_names)


def test_reconnecting_all_switches_causes_no_failover(fleet):
    fleet.create_slices(20)
    epochs = fleet.get_epochs()
    fleet.restart_controllers()
    # A move completes only after the controllers have evaluated the reconnected switches.
    (request,) = fleet.plan_moves(1)
    fleet.run_moves([request])
    changed_keys = [key for key, epoch in fleet.get_epochs().items() if epoch != epochs[key]]
    assert changed_keys == [(request["move"]["slice"], request["move"]["vswitch"])]
