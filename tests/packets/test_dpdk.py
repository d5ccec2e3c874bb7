"""An unmodified dpdk-testpmd as the memif client. It returns every frame that it receives."""

import concurrent.futures
import contextlib
import os
import struct
import threading

import pytest

from harness import TIMEOUT_S, Attachment, Slice, start_child, wait_until
from test_rings import HEADERS, start_cluster_with_own_gateways  # noqa: F401

# Each of the larger ones needs a chain of DPDK's buffers.
FRAME_SIZES = [60, 594, 1514, 2048, 2049, 9014, 64]
# testpmd drops a frame if its ring of 1,024 slots is full.
MAX_FRAMES_IN_FLIGHT = 200


def make_frame(number):
    size = FRAME_SIZES[number % len(FRAME_SIZES)]
    return (HEADERS + struct.pack("!I", number) * (size // 4))[:size]


@contextlib.contextmanager
def run_testpmd(cluster, socket_path):
    """Yields a function that returns its output."""
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    log_path = cluster.directory / "testpmd.log"
    with log_path.open("w") as log:
        process = start_child(
            ["dpdk-testpmd", "--no-huge", "-m", "256", "--no-pci", "--no-shconf", "--no-telemetry",
             f"--lcores=(0,1)@({cpus})", "--log-level=pmd.net.memif:info",
             f"--vdev=net_memif0,role=client,socket={socket_path},socket-abstract=no", "--",
             "--total-num-mbufs=8192", "--port-topology=loop", "--no-flush-rx", "--no-mlockall",
             "--stats-period=1"],
            stdout=log, stderr=log, env={**os.environ, "RUNTIME_DIRECTORY": str(cluster.directory)})
    try:
        yield log_path.read_text
    finally:
        process.terminate()
        process.wait(TIMEOUT_S)


@contextlib.contextmanager
def check_echoed_traffic(attachment):
    """Sends numbered frames during the block, and expects each back once and in order."""
    is_finished = threading.Event()

    def exchange_frames():
        count = 0
        while not is_finished.is_set() or count < 10 * MAX_FRAMES_IN_FLIGHT:
            attachment.send_packets(make_frame(count))
            count += 1
            if count > MAX_FRAMES_IN_FLIGHT:
                attachment.expect_packets(make_frame(count - 1 - MAX_FRAMES_IN_FLIGHT))
        attachment.expect_packets(*map(make_frame, range(count - MAX_FRAMES_IN_FLIGHT, count)))

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        result = pool.submit(exchange_frames)
        try:
            yield
        finally:
            is_finished.set()
        result.result()


class DpdkSlice(Slice):
    """`wan` has a memif socket and no client."""

    def apply_spec(self):
        self.cluster.call_api("PUT", self.path, self.spec)
        self.wait_until_protected()


@pytest.fixture(name="create_dpdk_slice")
def provide_dpdk_slice_factory(cluster):
    slices = []

    def create_dpdk_slice(**wan):
        name = f"dpdk{next(cluster.slice_numbers)}"
        prefix = f"unix:{cluster.directory}/{name}"
        suffix = "-{gateway}" if "gateways" in wan else ""
        slices.append(DpdkSlice(cluster, {
            "name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {"listen": f"{prefix}-lan"}},
                {"name": "wan", "stream": {"listen": f"{prefix}-wan{suffix}", "memif": True},
                 **wan}],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
            "links": [{"from": "lan", "to": "edge.inside"},
                      {"from": "edge.outside", "to": "wan"}]}))
        return slices[-1], cluster.directory / name

    yield create_dpdk_slice
    for created_slice in slices:
        created_slice.delete_slice()


def test_testpmd_loses_no_frame_in_moves_a_failover_and_restarts(cluster, create_dpdk_slice):
    tenant, prefix = create_dpdk_slice(gateway="gw2")
    lan = tenant.attachments["lan"] = Attachment(f"{prefix}-lan")
    with run_testpmd(cluster, f"{prefix}-wan") as read_output:
        wait_until(lambda: "Connected." in read_output(), "testpmd's handshake")
        with check_echoed_traffic(lan):
            for _ in range(3):
                tenant.move_vswitch()
                cluster.gateways[1].restart_in_place()
            tenant.kill_primary()
        assert tenant.get_statistics()["drops"] == {}
    # testpmd's DISCONNECT has ended the connection.
    with tenant.expect_drops("attachment_down"):
        lan.send_packets(HEADERS)


def test_testpmd_is_told_that_it_cannot_follow_an_attachment(cluster, create_dpdk_slice):
    _, prefix = create_dpdk_slice(gateways=["gw2", "gw1"])
    with run_testpmd(cluster, f"{prefix}-wan-gw2") as read_output:
        wait_until(lambda: "the Ethernet mode cannot move: give the attachment one `gateway`"
                   in read_output(), "the reason in testpmd's log")
