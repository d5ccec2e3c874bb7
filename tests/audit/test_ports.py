"""The audit's stream client follows the start records as docs/gateways.md describes."""
import contextlib
import select
import socket
import struct

from harness import TIMEOUT_S, wait_until
from layout import Layout, Machine, Tenant
from loopback import FIXED_PORT, reserve_subnet
from ports import StreamPort

IP_MINTTL = 21


def test_a_lower_start_record_counts_only_on_a_newer_connection():
    with contextlib.ExitStack() as stack:
        prefix = reserve_subnet()
        first = stack.enter_context(socket.create_server((f"{prefix}.1", FIXED_PORT)))
        second = stack.enter_context(socket.create_server((f"{prefix}.2", FIXED_PORT)))
        machines = {name: Machine(name, f"{prefix}.{index + 1}", "", "", {})
                    for index, name in enumerate(("gw1", "gw2", "client"))}
        tenant = Tenant("acme", 1, "client", ["gw1"], [FIXED_PORT], [], standbys=[["gw2"]])
        activations = []
        client = StreamPort(Layout(machines, [tenant], 0, {}, []), tenant, 0, activations.append)

        def poll_until(condition):
            def poll_client():
                client.exchange_frames(*select.select(*client.prepare_poll(), [], 0)[:2])
                return condition()
            wait_until(poll_client, "the client's reaction")

        def accept_client(listener):
            poll_until(lambda: select.select([listener], [], [], 0)[0])
            connection = stack.enter_context(listener.accept()[0])
            connection.settimeout(TIMEOUT_S)
            return connection

        def send_start_record(connection, number):
            connection.sendall((12).to_bytes(4, "big") + number.to_bytes(12, "big"))

        older_connection = accept_client(second)
        send_start_record(accept_client(first), 3)
        poll_until(lambda: activations)
        send_start_record(older_connection, 2)
        newer_connection = accept_client(second)
        assert activations == [0]
        send_start_record(newer_connection, 2)
        poll_until(lambda: activations == [0, 1])


def test_a_half_open_connection_to_a_standby_is_replaced():
    with socket.create_server(("127.0.17.2", 0)) as listener:
        machines = {name: Machine(name, f"127.0.17.{index + 1}", "", "", {})
                    for index, name in enumerate(("gw1", "gw2", "client"))}
        tenant = Tenant("acme", 1, "client", ["gw1"], [listener.getsockname()[1]], [],
                        standbys=[["gw2"]])
        client = StreamPort(Layout(machines, [tenant], 0, {}, []), tenant, 0, lambda index: None)
        streams = client.prepare_poll()[0]
        connection, address = listener.accept()
        (stream,) = (stream for stream in streams if stream.getsockname() == address)
        # The client's kernel drops the reset.
        stream.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
        stream.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 0)

        def poll_client():
            client.exchange_frames(*select.select(*client.prepare_poll(), [], 0)[:2])
            return select.select([listener], [], [], 0)[0]

        wait_until(poll_client, "a new connection")
