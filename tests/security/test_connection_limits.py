"""The lifetime of a TLS connection, and the number of unfinished handshakes."""

import contextlib
import glob
import os
import pathlib
import resource
import signal
import socket
import ssl
import time

from harness import wait_until
from security_support import is_served, open_connection

MAX_HANDSHAKE_COUNT = 4096


def test_connection_closes_when_the_certificate_expires(cluster):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")

    def is_answered(connection):
        try:
            connection.sendall(b"HEAD /version HTTP/1.1\r\nHost: a\r\n\r\n")
            return connection.recv(4096) != b""
        except (ssl.SSLError, ConnectionError):
            return False

    def connect_before_expiry():
        directory = cluster.issue_certificate("operator", "x", "--days", "1", environment={
            "LD_PRELOAD": library, "FAKETIME": str(5 - 86400),
            "ASAN_OPTIONS": "verify_asan_link_order=0"})
        connection = open_connection(cluster, "--api-listen", cluster.create_ssl_context(directory))
        return is_answered(connection) and connection

    # The older connection shows that the age limit is not the cause.
    with (open_connection(cluster, "--api-listen", cluster.ssl_context) as valid,
          wait_until(connect_before_expiry, "a connection") as expiring):
        while is_answered(expiring):
            assert is_answered(valid)
            time.sleep(0.2)
        assert is_answered(valid)


def test_no_handshake_is_computed_for_a_client_that_has_disconnected(cluster):
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        cluster.ssl_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="a").do_handshake()
    client_hello = output.read()
    process_id, _ = cluster.find_process("c1")

    def is_stopped():
        return all(") T " in path.read_text()
                   for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/stat"))

    with contextlib.ExitStack() as stack:
        os.kill(process_id, signal.SIGSTOP)
        try:
            wait_until(is_stopped, "the pause of c1")
            sockets = [stack.enter_context(open_connection(cluster, "--switch-listen", None))
                       for _ in range(100)]
            for connection in sockets:
                connection.sendall(client_hello)
                connection.shutdown(socket.SHUT_WR)
        finally:
            os.kill(process_id, signal.SIGCONT)
        for connection in sockets:
            with contextlib.suppress(ConnectionError):
                assert connection.recv(1) == b""
    assert is_served(cluster, "--switch-listen", cluster.create_ssl_context(
        cluster.issue_certificate("switch", "x")))


def test_idle_sockets_are_evicted_and_lock_out_no_client(cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def is_open(connection):
        """An open socket gets an alert for an empty ClientHello."""
        with contextlib.suppress(ConnectionError):
            connection.sendall(bytes.fromhex("160301000401000000"))
            return connection.recv(1) != b""
        return False

    def check_eviction():
        """Returns False if the handshake timeout may have closed the oldest socket instead."""
        with contextlib.ExitStack() as stack:
            sockets = [stack.enter_context(open_connection(cluster, "--api-listen", None))
                       for _ in range(MAX_HANDSHAKE_COUNT + 100)]
            assert is_served(cluster, "--api-listen", cluster.ssl_context)
            assert not is_open(sockets[0])
            # The served client also counted toward MAX_HANDSHAKE_COUNT.
            return is_open(sockets[-(MAX_HANDSHAKE_COUNT - 1)])

    wait_until(check_eviction, "an eviction that leaves the oldest socket within the limit open")
