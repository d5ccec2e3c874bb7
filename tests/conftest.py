"""Fixtures: one cluster per test session, and slices that last for one test."""

import pathlib
import tempfile

import pytest

from harness import Cluster, Slice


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
        slices.append(Slice(cluster, {
            "name": f"slice{next(cluster.slice_numbers)}",
            "attachments": [{"name": "lan"}, {"name": "wan"}],
            "vswitches": [{"name": "edge", "functions": list(functions)}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}],
            **spec}))
        return slices[-1]

    yield create_slice
    for created_slice in slices:
        created_slice.delete_slice()
