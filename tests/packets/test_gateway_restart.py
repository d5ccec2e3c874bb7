"""A gateway's restart in place, with stream clients under load."""

import concurrent.futures
import contextlib
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time

import pytest

from harness import TIMEOUT_S, Cluster, serialize_frame, start_child, wait_until
from nat_support import HOST, make_udp
from test_stream_peers import TcpSlice

METER = {"meter": {}}
# The sequence number follows as Ethernet padding.
FRAME = serialize_frame(make_udp(HOST, 1000) / bytes(500))
MAX_FRAMES_IN_FLIGHT = 2000
MAX_FRAME_COUNT = 5_000_000


def request_restart(program, process_id):
    return subprocess.run([program, "--restart", str(process_id)], capture_output=True, text=True,
                          check=False)


class Gateway:
    """A gateway whose program is a symbolic link that the test can change."""

    def __init__(self, cluster, name, original_program=None):
        self.name = name
        program, *options = cluster.kill_switch(name)
        self.original_program = original_program or program
        self.program = cluster.directory / f"{name}-program"
        self.log_path = cluster.directory / f"{name}.log"
        self.install_program(self.original_program)
        wait_until(lambda: not self.is_connected(cluster), f"{name} disconnected")
        with self.log_path.open("a") as log:
            self.process = start_child([self.program, *options], stderr=log)
        cluster.restarted_switches[name] = self.process
        wait_until(lambda: self.is_connected(cluster), f"{name} connected")

    def is_connected(self, cluster):
        return cluster.call_api("GET", f"switches/{self.name}")["connected"]

    def install_program(self, path):
        self.program.unlink(missing_ok=True)
        self.program.symlink_to(path)

    def restart_in_place(self, expected_error=""):
        result = request_restart(self.original_program, self.process.pid)
        assert result.returncode == bool(expected_error), result.stderr
        assert expected_error in result.stderr
        assert self.process.poll() is None


@pytest.fixture(scope="module", name="cluster")
def start_cluster_with_own_gateways():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory))
        cluster.gateways = [Gateway(cluster, name) for name in ("gw1", "gw2")]
        yield cluster
        cluster.stop_processes()


@contextlib.contextmanager
def check_lossless_traffic(tenant):
    """Sends numbered frames both ways during the block, and expects each once and in order."""
    is_finished = threading.Event()

    def send_frames(attachment, window):
        sent_count = 0
        while not is_finished.is_set() and sent_count < MAX_FRAME_COUNT:
            assert window.acquire(timeout=TIMEOUT_S)
            attachment.send_packets(FRAME + struct.pack("!I", sent_count))
            sent_count += 1
        attachment.send_packets(FRAME)
        return sent_count

    def receive_frames(attachment, window):
        received_count = 0
        while (frame := attachment.receive_frame()) != FRAME:
            assert frame == FRAME + struct.pack("!I", received_count)
            received_count += 1
            window.release()
        return received_count

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        directions = []
        for source, destination in ((tenant.lan, tenant.wan), (tenant.wan, tenant.lan)):
            window = threading.Semaphore(MAX_FRAMES_IN_FLIGHT)
            directions.append((pool.submit(send_frames, source, window),
                               pool.submit(receive_frames, destination, window)))
        try:
            yield
        finally:
            is_finished.set()
        for sender, receiver in directions:
            assert receiver.result() == sender.result() > 0


def test_restarts_lose_no_frame_while_the_vswitch_moves(cluster, create_slice):
    tenant = create_slice(METER)
    with check_lossless_traffic(tenant), concurrent.futures.ThreadPoolExecutor(2) as pool:
        for _ in range(10):
            restarts = pool.map(Gateway.restart_in_place, cluster.gateways)
            tenant.move_vswitch()
            list(restarts)
    tenant.wait_until_protected()
    assert tenant.get_statistics()["drops"] == {}


def test_a_restart_changes_the_execution_id(cluster):
    """OPS-512."""
    def get_execution_id():
        return cluster.call_api("GET", "switches/gw1").get("execution_id")

    former_id = wait_until(get_execution_id, "an execution ID")
    cluster.gateways[0].restart_in_place()
    wait_until(lambda: get_execution_id() not in (None, former_id), "another execution ID")


def test_a_restart_needs_no_controller_and_runs_the_installed_program(cluster, create_slice):
    tenant = create_slice(METER)
    gateway = cluster.gateways[0]
    upgrade = shutil.copy(gateway.original_program, cluster.directory / "upgrade")
    gateway.install_program(upgrade)
    with contextlib.ExitStack() as stack, check_lossless_traffic(tenant):
        for name in ("c1", "c2", "c3"):
            process_id, _ = cluster.find_process(name)
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        gateway.restart_in_place()
    assert os.path.samefile(f"/proc/{gateway.process.pid}/exe", upgrade)
    tenant.wait_until_protected()


@pytest.mark.parametrize("program, cause", [("absent", "cannot start the program: No such file"),
                                            (shutil.which("false"), "the other process has exit")])
def test_a_program_that_cannot_start_changes_nothing(cluster, create_slice, program, cause):
    gateway = cluster.gateways[0]
    with check_lossless_traffic(create_slice(METER)):
        gateway.install_program(program)
        gateway.restart_in_place(f"continues unchanged: {cause}")
        gateway.install_program(gateway.original_program)
        gateway.restart_in_place()


def test_the_gateway_resumes_if_its_successor_hangs_in_the_handover(cluster, create_slice):
    gateway = cluster.gateways[0]
    script = cluster.directory / "hanging-program"
    # 16 zero bytes are the confirmation that the program is ready.
    script.write_text("#!/bin/bash\nhead -c 16 /dev/zero >&$ZINNIA_RESTART_CHANNEL\nexec sleep 60")
    script.chmod(0o700)
    with check_lossless_traffic(create_slice(METER)):
        gateway.install_program(script)
        gateway.restart_in_place("continues unchanged: the other process does not respond")
        gateway.install_program(gateway.original_program)
        gateway.restart_in_place()


def test_the_request_fails_if_the_main_process_stops(cluster):
    gateway = cluster.gateways[0]
    script = cluster.directory / "failing-program"
    script.write_text(f'#!/bin/sh\n[ $$ != {gateway.process.pid} ] && '
                      f'exec {gateway.original_program} "$@"')
    script.chmod(0o700)
    gateway.install_program(script)
    result = request_restart(gateway.original_program, gateway.process.pid)
    cluster.gateways[0] = Gateway(cluster, gateway.name, gateway.original_program)
    assert (result.returncode, result.stderr) == (1, "zinnia-switch: the gateway has stopped\n")


def test_a_sigterm_during_the_handover_stops_the_gateway(cluster):
    gateway = cluster.gateways[0]
    script = cluster.directory / "signaling-program"
    # The temporary process signals the main one between its two confirmations.
    confirmation = "head -c 16 /dev/zero >&$ZINNIA_RESTART_CHANNEL"
    # A RestoreConfirmation of 2 bytes, with a max_feature_level of 127.
    message = "".join(f"\\x{byte:02x}" for byte in struct.pack("QQBB", 0, 2, 0x10, 127))
    script.write_text(f"#!/bin/bash\n[ $$ = {gateway.process.pid} ] && exec sleep 600\n"
                      f"{confirmation}; sleep 0.3; kill $PPID\n"
                      f"printf '{message}' >&$ZINNIA_RESTART_CHANNEL\n"
                      "exec cat <&$ZINNIA_RESTART_CHANNEL >/dev/null")
    script.chmod(0o700)
    gateway.install_program(script)
    gateway.process.send_signal(signal.SIGUSR2)
    try:
        assert gateway.process.wait(TIMEOUT_S) == 0
    finally:
        cluster.gateways[0] = Gateway(cluster, gateway.name, gateway.original_program)


def test_a_sigterm_during_the_start_of_the_program_is_followed_by_a_drain(cluster, create_slice):
    create_slice(METER)
    gateway = cluster.gateways[0]
    script = cluster.directory / "signaled-program"
    # The main process gets the signal before the new program has a handler.
    script.write_text(f"#!/bin/bash\n[ $$ = {gateway.process.pid} ] && kill $$\n"
                      f'exec {gateway.original_program} "$@"')
    script.chmod(0o700)
    gateway.install_program(script)
    log_offset = len(gateway.log_path.read_text())
    gateway.process.send_signal(signal.SIGUSR2)
    try:
        assert gateway.process.wait(TIMEOUT_S) == 0
        assert "drains this switch" in gateway.log_path.read_text()[log_offset:]
    finally:
        cluster.gateways[0] = Gateway(cluster, gateway.name, gateway.original_program)


def test_a_partial_record_and_unread_output_survive(cluster, create_slice):
    tenant = create_slice(METER, limits={"bits_per_s": 10**10})
    frames = [FRAME + struct.pack("!I", number) * 200 for number in range(20000)]
    tenant.lan.send_packets(*frames)
    tenant.lan.socket.sendall(struct.pack("!I", len(FRAME)) + FRAME[:9])
    for gateway in cluster.gateways:
        gateway.restart_in_place()
    tenant.lan.socket.sendall(FRAME[9:])
    tenant.wan.expect_packets(*frames, FRAME)


def test_a_tcp_connection_and_its_pinned_address_survive(cluster, create_slice):
    tenant = TcpSlice(create_slice)
    with tenant.connect_tenant("127.0.0.2"):
        cluster.gateways[0].restart_in_place()
    tenant.expect_refusal("127.0.0.4")


def test_the_successor_owns_the_socket_file(cluster, create_slice):
    tenant = create_slice(METER)
    attachment = tenant.spec["attachments"][0]
    path = tenant.get_socket_path(attachment)
    cluster.gateways[0].restart_in_place()
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(path))
        client.sendall(struct.pack("!I", len(FRAME)) + FRAME)
        tenant.wan.expect_packets(FRAME)
    attachment["stream"]["listen"] += "2"
    cluster.call_api("PUT", tenant.path, tenant.spec)
    wait_until(lambda: not path.exists(), "the removal of the socket file")


def test_a_switch_with_flow_state_ignores_the_signal(cluster, create_slice):
    tenant = create_slice(METER)
    primary = tenant.get_vswitch()["primary"]
    process = cluster.find_process(primary)
    with check_lossless_traffic(tenant):
        os.kill(process[0], signal.SIGUSR2)
        time.sleep(0.2)
        assert "is not a running gateway" in request_restart(process[1][0], process[0]).stderr
    assert cluster.find_process(primary) == process
