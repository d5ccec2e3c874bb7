"""The replacement of the authority, revocation and expiry warnings, on a running cluster."""

import concurrent.futures
import contextlib
import pathlib
import re
import shutil
import tempfile
import threading
import time

import pytest
from scapy.layers.inet import IP, UDP

from harness import Cluster, wait_until
from security_support import get_flag, is_served, open_connection, run_program

CONTROLLERS = ("c1", "c2", "c3")
FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}}


@pytest.fixture(name="cluster")
def start_own_cluster():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory))
        wait_for_health(cluster, join_count=1)
        yield cluster
        print(*(read_log(cluster, name) for name in CONTROLLERS))
        cluster.stop_processes()


def run_pki(*arguments):
    result = run_program("zinnia", "pki", *arguments)
    assert result.returncode == 0, result.stderr


def get_pki_error(*arguments):
    result = run_program("zinnia", "pki", *arguments)
    assert result.returncode != 0
    return result.stderr


def get_directory(cluster, name):
    return pathlib.Path(get_flag(cluster, name, "--tls-directory"))


def list_directories(cluster):
    return [*get_directory(cluster, "c1").parent.iterdir(), cluster.tls_directory]


def read_log(cluster, name):
    return (cluster.log_directory / f"{name}.log").read_text()


def get_problems(cluster):
    return "\n".join(cluster.call_api("GET", "status")["problems"])


def wait_for_health(cluster, join_count):
    """Waits until each store member has started `join_count` times, and no problem remains."""
    def is_voting(name):
        attempts = read_log(cluster, name).split("the revoked controllers have changed")
        return len(attempts) >= join_count and "voting in generation" in attempts[-1]

    wait_until(lambda: all(map(is_voting, CONTROLLERS)), f"{join_count} starts of each member")
    wait_until(lambda: not get_problems(cluster), "no problems")


@contextlib.contextmanager
def expect_lossless_replies(tenant):
    """Sends replies throughout the block, which pass only while the firewall keeps their flows."""
    requests = [IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=port, dport=7)
                for port in range(1000, 1020)]
    replies = [IP(src="192.0.2.1", dst="10.0.0.1") / UDP(sport=7, dport=request.sport)
               for request in requests]
    tenant.lan.send_packets(*requests)
    tenant.wan.expect_packets(*requests)
    is_finished = threading.Event()

    def exchange_replies():
        while not is_finished.wait(0.01):
            tenant.wan.send_packets(*replies)
            tenant.lan.expect_packets(*replies)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        traffic = pool.submit(exchange_replies)
        try:
            yield
        finally:
            is_finished.set()
        traffic.result()


def test_authority_rotation_loses_no_packet_and_no_flow(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    old_ca, new_ca = cluster.ca_directory, tmp_path / "ca"
    directories = list_directories(cluster)
    old_operator = cluster.issue_certificate("operator", "x")
    old_controller = cluster.issue_certificate("controller", "x")
    run_pki("init", new_ca)
    renewal = ["renew", *directories, "--ca", new_ca, "--previous-ca", old_ca]
    assert "does not trust the CA" in get_pki_error(*renewal)
    assert "no --ca issued" in get_pki_error("trust", *directories, "--ca", new_ca)

    with expect_lossless_replies(tenant):
        run_pki("trust", *directories, "--ca", old_ca, "--ca", new_ca)
        wait_for_health(cluster, join_count=2)
        run_pki(*renewal)
        cluster.ssl_context = cluster.create_ssl_context(cluster.tls_directory)
        run_pki("trust", *directories, "--ca", new_ca)
        wait_for_health(cluster, join_count=3)
        assert not cluster.call_api("GET", "moves")["moves"]
        tenant.move_vswitch()

    assert all(switch["connected"] for switch in cluster.get_switches())
    assert not is_served(cluster, "--api-listen", cluster.create_ssl_context(old_operator))
    for flag in ("--store-client-listen", "--store-peer-listen", "--store-supervisor-listen"):
        assert is_served(cluster, flag, cluster.create_ssl_context(get_directory(cluster, "c2")))
        assert not is_served(cluster, flag, cluster.create_ssl_context(old_controller))


def test_every_authority_in_a_file_is_trusted(cluster, tmp_path):
    run_pki("init", tmp_path)
    directory = cluster.issue_certificate("operator", "x")
    path = directory / "ca.crt"
    path.write_text((tmp_path / "ca.crt").read_text() + path.read_text())
    arguments = ["zinnia", "status", "--endpoints", cluster.endpoint, "--tls-directory", directory]
    assert run_program(*arguments).stderr == ""
    path.write_text(path.read_text()[:-100])
    assert "cannot read certificate 2 of" in run_program(*arguments).stderr

    (get_directory(cluster, "c1") / "client-ca.crl").write_text("not a CRL")
    assert "client-ca.crl as a CRL in DER format" in get_problems(cluster)


def test_revocation_closes_connections_and_refuses_new_ones(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    ca_options = ["--ca", cluster.ca_directory]
    listeners = [("--api-listen", "operator"), ("--switch-listen", "switch"),
                 ("--store-client-listen", "controller"), ("--store-peer-listen", "controller"),
                 ("--store-supervisor-listen", "controller")]
    directories = {role: cluster.issue_certificate(role, "x") for _, role in listeners}
    # Version 0.1.0 kept no record of the certificates that it issued.
    shutil.rmtree(cluster.ca_directory / "issued", ignore_errors=True)
    assert "no record of switch x" in get_pki_error("revoke", "switch", "x", *ca_options)
    before_renewal = shutil.copytree(directories["operator"], tmp_path / "copy")
    run_pki("renew", directories["operator"], *ca_options)
    run_pki("revoke", "operator", "x", *ca_options)
    for role in ("switch", "controller"):
        options = [*ca_options, "--certificate", directories[role] / "tls.crt"]
        assert f"not issued to {role} y" in get_pki_error("revoke", role, "y", *options)
        run_pki("revoke", role, "x", *options)
    vswitch = tenant.get_vswitch()
    idle_name = min({f"s{number}" for number in range(1, 7)}
                    - {vswitch["primary"], *vswitch["backups"]})
    idle_directory = get_directory(cluster, idle_name)
    run_pki("revoke", "switch", idle_name, *ca_options, "--certificate", idle_directory / "tls.crt")

    def is_connected():
        return cluster.call_api("GET", f"switches/{idle_name}?stale=true")["connected"]

    with expect_lossless_replies(tenant):
        run_pki("trust", *list_directories(cluster), *ca_options)
        wait_until(lambda: not is_connected(), "the disconnection of the revoked switch")
        assert "is revoked" in get_pki_error("renew", idle_directory, *ca_options)
        shutil.copytree(cluster.issue_certificate("switch", idle_name), idle_directory,
                        dirs_exist_ok=True)
        wait_until(is_connected, "a connection with the new key")
        wait_for_health(cluster, join_count=2)

    assert not is_served(cluster, "--api-listen", cluster.create_ssl_context(before_renewal))
    for flag, role in listeners:
        assert not is_served(cluster, flag, cluster.create_ssl_context(directories[role])), flag
        replacement = cluster.issue_certificate(role, "x")
        assert is_served(cluster, flag, cluster.create_ssl_context(replacement)), flag


def test_status_and_metrics_warn_of_expiry(cluster, tmp_path):
    directories = [get_directory(cluster, name) for name in ("c1", "c2", "s1")]
    run_pki("renew", *directories, "--ca", cluster.ca_directory, "--days", "10")
    wait_until(lambda: all(f"the certificate of {subject} expires on" in get_problems(cluster)
                           for subject in ("controller c1", "controller c2", "switch s1")),
               "three warnings")
    with open_connection(cluster, "--api-listen", cluster.ssl_context) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        metrics = connection.makefile().read()
    expiry = re.search(r'expiry_timestamp_seconds{role="switch",name="s1"} (\S+)', metrics)[1]
    assert float(expiry) == pytest.approx(time.time() + 10 * 86400, abs=600)
    run_pki("renew", *directories, "--ca", cluster.ca_directory)
    wait_until(lambda: not get_problems(cluster), "no warning")

    run_pki("init", tmp_path, "--days", "10")
    run_pki("trust", directories[0], "--ca", cluster.ca_directory, "--ca", tmp_path)
    assert "the certificate of authority ca.crt expires on" in get_problems(cluster)
