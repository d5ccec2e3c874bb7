"""Who can connect to each listener of a running cluster, and the certificates' life cycle."""

import glob
import hashlib
import pathlib
import socket
import ssl
import subprocess

import pytest
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, wait_until
from security_support import (PROGRAMS, encode_hello, exchange_bytes, get_flag, is_served,
                              open_connection, run_program)

SWITCH_FLAGS = ["--site", "a", "--machine", "a", "--listen", "127.0.0.1:0"]


def issue_expired_certificate(cluster, role):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return cluster.issue_certificate(role, "x", "--days", "1", environment={
        "LD_PRELOAD": library, "FAKETIME": "-3d", "ASAN_OPTIONS": "verify_asan_link_order=0"})


@pytest.fixture(name="other_ca")
def create_other_ca(tmp_path):
    assert run_program("zinnia", "pki", "init", tmp_path / "ca").returncode == 0
    return tmp_path / "ca"


@pytest.mark.parametrize("flag, role", [
    ("--api-listen", "operator"), ("--switch-listen", "switch"),
    ("--store-client-listen", "controller"), ("--store-peer-listen", "controller"),
    ("--store-supervisor-listen", "controller")])
def test_listener_requires_a_valid_certificate(cluster, other_ca, flag, role):
    def accepts_directory(directory):
        return is_served(cluster, flag, cluster.create_ssl_context(directory))

    assert accepts_directory(cluster.issue_certificate(role, "x"))
    assert not is_served(cluster, flag, None)
    assert not accepts_directory(None)
    assert not accepts_directory(cluster.issue_certificate(role, "x", ca_directory=other_ca))
    expired = issue_expired_certificate(cluster, role)
    assert not accepts_directory(expired)
    assert run_program("zinnia", "pki", "renew", expired, "--ca", other_ca).returncode != 0
    run_program("zinnia", "pki", "renew", expired, "--ca", cluster.ca_directory).check_returncode()
    assert accepts_directory(expired)
    if role == "controller":
        for other_role in ("switch", "operator", "read-only", "metrics", "tenant"):
            assert not accepts_directory(cluster.issue_certificate(other_role, "c2")), other_role


@pytest.mark.parametrize("flag", ["--api-listen", "--switch-listen"])
def test_listener_requires_tls_1_3(cluster, flag):
    context = cluster.create_ssl_context(cluster.tls_directory)
    assert is_served(cluster, flag, context)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert not is_served(cluster, flag, context)


def test_switch_can_act_only_as_itself(cluster):
    def send_hello(role, name, hello):
        context = cluster.create_ssl_context(cluster.issue_certificate(role, name))
        return exchange_bytes(cluster, "--switch-listen", context, hello)

    incarnation = bytes(12) + hashlib.sha256(bytes(12) + b"s1").digest()[:4]
    hello = encode_hello("s1", incarnation)
    assert b"certificate is not that of the switch" in send_hello("switch", "x", hello)
    assert b"certificate is not that of the switch" in send_hello("tenant", "s1", hello)
    assert b"incarnation is not" in send_hello("switch", "x", encode_hello("x", incarnation))
    # The same Hello passes both checks with the certificate of s1.
    assert b"s1 is already running" in send_hello("switch", "s1", hello)
    assert b"protocol version 99; the controller requires 4 to 5" in send_hello(
        "switch", "x", encode_hello("x", version=99))
    assert all(switch["connected"] for switch in cluster.get_switches())


@pytest.mark.parametrize("role, is_own_ca, is_accepted", [
    ("controller", True, True), ("controller", False, False), ("switch", True, False)])
def test_clients_accept_only_a_controller(cluster, other_ca, role, is_own_ca, is_accepted):
    directory = cluster.issue_certificate(role, "c1", ca_directory=None if is_own_ca else other_ca)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    for arguments in (
            ["zinnia", "status", "--endpoints"],
            ["zinnia-switch", "--name", "x", *SWITCH_FLAGS, "--tls-directory",
             cluster.issue_certificate("switch", "x"), "--controllers"]):
        with socket.create_server(("127.0.0.1", 0)) as server, subprocess.Popen(
                [PROGRAMS / arguments[0], *arguments[1:],
                 f"127.0.0.1:{server.getsockname()[1]}"]) as client:
            server.settimeout(TIMEOUT_S)
            try:
                with context.wrap_socket(server.accept()[0], server_side=True) as connection:
                    request = connection.recv(1)
            except (ssl.SSLError, ConnectionError):
                request = b""
            finally:
                client.kill()
        assert bool(request) == is_accepted, arguments[0]


def test_daemons_refuse_to_start_without_their_certificate(cluster, tmp_path):
    switch = ["zinnia-switch", "--name", "x", *SWITCH_FLAGS, "--controllers", "127.0.0.1:1"]
    controller = ["zinnia-controller", "--name", "x", "--data-directory", tmp_path,
                  "--cluster", "x=127.0.0.2:1"]
    for arguments, directory, cause in [
            (switch, "", "the flag is required"),
            (controller, "", "the flag is required"),
            (switch, tmp_path, "tls.crt: No such file"),
            (switch, cluster.issue_certificate("switch", "y"), 'belongs to switch "y"'),
            (switch, issue_expired_certificate(cluster, "switch"), "has expired"),
            (controller, cluster.issue_certificate("controller", "x"), "--host 127.0.0.2")]:
        result = run_program(*arguments, *(["--tls-directory", directory] if directory else []))
        assert result.returncode == 1
        assert cause in result.stderr and "zinnia pki issue" in result.stderr


def test_private_keys_are_private_and_never_overwritten(cluster, other_ca):
    directory = cluster.issue_certificate("operator", "x")
    files = {path: path.read_bytes() for path in [*directory.iterdir(), *other_ca.iterdir()]}
    assert [path.stat().st_mode & 0o777 for path in files if path.suffix == ".key"] == [0o600] * 3
    for arguments in (["init", other_ca], ["issue", "switch", "y", directory, "--ca", other_ca]):
        assert "File exists" in run_program("zinnia", "pki", *arguments).stderr
    assert files == {path: path.read_bytes() for path in files}


def test_running_controller_uses_a_renewed_certificate(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    directory = pathlib.Path(get_flag(cluster, "c1", "--tls-directory"))
    run_program("zinnia", "pki", "renew", directory, "--ca",
                cluster.ca_directory).check_returncode()
    expected = ssl.PEM_cert_to_DER_cert((directory / "tls.crt").read_text())
    for flag in ("--api-listen", "--switch-listen", "--store-client-listen", "--store-peer-listen",
                 "--store-supervisor-listen"):
        context = cluster.create_ssl_context(directory) if "store" in flag else cluster.ssl_context
        with open_connection(cluster, flag, context) as connection:
            assert connection.getpeercert(binary_form=True) == expected, flag
    packet = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1, dport=2)
    tenant.lan.send_packets(packet)
    tenant.wan.expect_packets(packet)
    wait_until(lambda: not cluster.call_api("GET", "status")["problems"], "no problems")
