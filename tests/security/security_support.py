"""Runs the programs, and connects to the listeners of the controller c1."""

import os
import pathlib
import socket
import ssl
import struct
import subprocess

from harness import TIMEOUT_S

PROGRAMS = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"])


def run_program(name, *arguments):
    return subprocess.run([PROGRAMS / name, *arguments], capture_output=True, text=True,
                          timeout=TIMEOUT_S, check=False)


def get_flag(cluster, name, flag):
    arguments = cluster.find_process(name)[1]
    return arguments[arguments.index(flag) + 1]


def open_connection(cluster, flag, context):
    host, port = get_flag(cluster, "c1", flag).split(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    return context.wrap_socket(connection, server_hostname=host) if context else connection


def encode_field(number, value):
    assert len(value) < 128
    return bytes([number << 3 | 2, len(value)]) + value


def encode_hello(name, incarnation=bytes(16), version=5):
    hello = (bytes([1 << 3, version]) + encode_field(2, name.encode())
             + encode_field(5, incarnation) + bytes([6 << 3 | 1]) + struct.pack("<Q", 1))
    envelope = encode_field(1, encode_field(1, hello))
    return struct.pack("!I", len(envelope)) + envelope


def exchange_bytes(cluster, flag, context, request):
    """Returns the start of the reply, which is empty if the server refuses the connection."""
    try:
        with open_connection(cluster, flag, context) as connection:
            connection.sendall(request)
            return connection.recv(4096)
    except (ssl.SSLError, ConnectionError):
        return b""


def is_served(cluster, flag, context):
    if flag == "--switch-listen":
        return b"switch" in exchange_bytes(cluster, flag, context, encode_hello("x", version=99))
    reply = exchange_bytes(cluster, flag, context, b"GET /version HTTP/1.1\r\nHost: a\r\n\r\n")
    return reply.startswith(b"HTTP/1.1")
