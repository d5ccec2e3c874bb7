"""Fixtures: one cluster per test session, and slices that last for one test."""

import os
import pathlib
import shutil
import subprocess
import tempfile

import pytest

from harness import Cluster, Slice
from resharded_slice import ReshardedSlice

DIRECTORY_KEY = pytest.StashKey[str]()


def pytest_configure(config):
    """Gives the session a private TMPDIR, which therefore contains the logs of all its daemons."""
    # The prefix is short because of the size limit of a Unix socket address.
    directory = config.stash[DIRECTORY_KEY] = tempfile.mkdtemp(prefix="z")
    tempfile.tempdir = os.environ["TMPDIR"] = directory
    config.option.basetemp = f"{directory}/pytest"
    # Some tests connect to sockets in it as another user.
    os.chmod(directory, 0o755)


def pytest_sessionfinish(session):
    directory = session.config.stash[DIRECTORY_KEY]
    if session.testsfailed:
        print(f"\nFiles are kept in {directory}")
    else:
        shutil.rmtree(directory, ignore_errors=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if report.failed:
        report.sections.append(("Logs", subprocess.check_output(
            [pathlib.Path(__file__).with_name("print_logs.sh"), tempfile.gettempdir()], text=True)))


@pytest.fixture(scope="session", name="cluster")
def start_cluster():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory))
        yield cluster
        cluster.stop_processes()


@pytest.fixture(name="create_slice")
def provide_slice_factory(cluster):
    slices = []

    def create_slice(*functions, **spec):
        """Creates a slice with `functions` in one vswitch between the attachments lan and wan.

        `spec` adds or replaces fields of the SliceSpec, in the JSON form of the HTTP API.
        """
        spec = {
            "name": f"slice{next(cluster.slice_numbers)}",
            "attachments": [{"name": "lan"}, {"name": "wan"}],
            "vswitches": [{"name": "edge", "functions": list(functions)}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}],
            **spec}
        # Runs any test on shards. Some depend on the order of flows, or on one pool address.
        if shard_count := int(os.environ.get("ZINNIA_TEST_SHARD_COUNT", 0)):
            for vswitch in spec["vswitches"]:
                vswitch["sharding"] = {"min_shards": shard_count, "max_shards": shard_count}
        slice_class = ReshardedSlice if "ZINNIA_TEST_TRANSFERS" in os.environ else Slice
        slices.append(slice_class(cluster, spec))
        return slices[-1]

    yield create_slice
    for created_slice in slices:
        created_slice.delete_slice()
