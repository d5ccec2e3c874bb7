"""A packet that crashes a function ends at the first switch. See crashing_meter.mutation."""

import os
import pathlib
import shutil
import tempfile

import pytest
from scapy.layers.inet import IP, UDP

from harness import SCENARIO, Cluster, wait_until

PROGRAMS = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"])
METER = {"name": "meter", "meter": {}}

# With the default failure timeout, any stall of 10 ms replaces the primary.
pytestmark = pytest.mark.parametrize("is_primary_fixed", [True, False])


@pytest.fixture(name="cluster")
def start_mutant_cluster(monkeypatch, is_primary_fixed):
    """The lab starts the programs beside its own executable."""
    with tempfile.TemporaryDirectory(prefix="zinnia-") as name:
        directory = pathlib.Path(name)
        shutil.copy(PROGRAMS / "zinnia-lab", directory)
        (directory / "zinnia-controller").symlink_to(PROGRAMS / "zinnia-controller")
        (directory / "zinnia-switch").symlink_to(
            PROGRAMS.parent / "tests/function_faults/switch_crashing_meter")
        monkeypatch.setenv("ZINNIA_BINARY_DIRECTORY", name)
        cluster = Cluster(directory,
                          SCENARIO + ("  failure_timeout_ms: 1000" if is_primary_fixed else ""))
        yield cluster
        cluster.stop_processes()


def create_packet(port, payload=b"valid"):
    return IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=port, dport=2000) / payload


def list_disconnected_switches(cluster):
    return [switch["name"] for switch in cluster.get_switches() if not switch["connected"]]


def wait_for_log(cluster, text):
    """Returns the switches that have logged `text`."""
    return wait_until(lambda: [path.stem for path in cluster.log_directory.glob("s?.log")
                               if text in path.read_text()], f"'{text}' in the log of a switch")


@pytest.mark.parametrize(("payload", "cause"), [(b"!read", "SIGSEGV for address 0x100000"),
                                                (b"throw", "exception: deliberate")])
def test_a_contained_fault_drops_only_its_packet(cluster, create_slice, payload, cause,
                                                 is_primary_fixed):
    tenant = create_slice(METER)
    primary = tenant.get_vswitch()["primary"]
    packets = [create_packet(port, b"valid" if port % 20 else payload)
               for port in range(1001, 1100)]
    valid_packets = [packet for packet in packets if packet.load != payload]
    with tenant.expect_drops("function_fault", 4):
        tenant.lan.send_packets(*packets)
        tenant.wan.expect_packets(*valid_packets)
    faulting_switches = wait_for_log(cluster, cause)
    if is_primary_fixed:
        assert faulting_switches == [primary] == [tenant.get_vswitch()["primary"]]
    assert not list_disconnected_switches(cluster)
    assert len(tenant.get_flows()) == len(valid_packets)
    tenant.kill_primary()
    assert [int(flow["packets"]) for flow in tenant.get_flows()] == [1] * len(valid_packets)


@pytest.mark.parametrize(("payload", "cause"), [(b"write", "SIGSEGV"), (b"abort", "SIGABRT")])
def test_a_fatal_fault_stops_only_the_first_switch(cluster, create_slice, payload, cause,
                                                   is_primary_fixed):
    tenant = create_slice(METER)
    primary = tenant.get_vswitch()["primary"]
    tenant.lan.send_packets(create_packet(1001))
    tenant.wan.expect_packets(create_packet(1001))
    with tenant.expect_drops("function_fault"):
        tenant.lan.send_packets(create_packet(1002, payload))
        wait_until(lambda: list_disconnected_switches(cluster), "a disconnected switch")
    tenant.lan.send_packets(create_packet(1003))
    tenant.wan.expect_packets(create_packet(1003))
    tenant.wait_until_protected()
    (faulting_switch,) = wait_for_log(cluster, cause)
    assert list_disconnected_switches(cluster) == [faulting_switch]
    assert faulting_switch == primary or not is_primary_fixed
    assert len(tenant.get_flows()) == 2
