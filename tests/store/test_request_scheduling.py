"""The order in which a controller serves requests. Without a quorum, each occupies it for 3 s."""

import json
import re
import select
import shutil
import signal
import socket
import time

import pytest

from harness import wait_until
from tls_group import start_tls_group

SLICE = {"attachments": [{"name": name, "gateway": "gw1", "stream": {"listen": f"unix:/{name}"}}
                         for name in ("lan", "wan")],
         "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
         "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}
REQUEST_TIMEOUT_S = 3
THREAD_COUNT = 64
READ_COUNT = 100


@pytest.fixture(name="group")
def start_minority(tmp_path):
    with start_tls_group(tmp_path) as group:
        group.stop_controllers("c2", "c3")
        yield group
        group.processes["c1"].kill()
    shutil.rmtree(tmp_path)


def open_connections(group, identity, count):
    connections = [group.enter_context(group.open_connection(identity, ("c1", "api")))
                   for _ in range(count)]
    for connection in connections:
        connection.connect()
    return connections


def send_simultaneous_reads(group, connections):
    """Returns the responses to one read per connection, all sent while c1 is paused."""
    group.processes["c1"].send_signal(signal.SIGSTOP)
    try:
        for connection in connections:
            connection.request("GET", "/v1/slices")
    finally:
        group.processes["c1"].send_signal(signal.SIGCONT)
    return [connection.getresponse() for connection in connections]


def open_read_only_connections(group):
    group.run_pki("issue", "read-only", "monitor", group.get_tls_directory("monitor"))
    return open_connections(group, "monitor", READ_COUNT)


def count_transactions(group):
    with group.open_connection("c1", ("c1", "client")) as connection:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
    return int(re.search(r'grpc_server_started_total\{grpc_method="Txn".* (\d+)', metrics)[1])


def test_queued_reads_share_a_barrier(tmp_path):
    with start_tls_group(tmp_path) as group:
        group.call_api("c1", "slices")
        connections = open_read_only_connections(group)
        initial_count = count_transactions(group)
        responses = send_simultaneous_reads(group, connections)
        assert count_transactions(group) - initial_count < READ_COUNT
        assert {response.status for response in responses} <= {200, 503}
    shutil.rmtree(tmp_path)


def test_queued_reads_share_a_failed_barrier(group):
    responses = send_simultaneous_reads(group, open_read_only_connections(group))
    assert {response.status for response in responses} == {503}
    assert any(b"while the request was queued" in response.read() for response in responses)


def test_a_tenants_checks_run_one_at_a_time(group):
    group.run_pki("issue", "tenant", "acme", group.get_tls_directory("acme"))
    connections = open_connections(group, "acme", 2)
    start_time = time.monotonic()
    for connection in connections:
        connection.request("POST", "/v1/slices/acme/check", json.dumps(SLICE))
    assert [connection.getresponse().status for connection in connections] == [503, 503]
    # A lower bound, which no load on the machine can violate.
    assert time.monotonic() - start_time >= 2 * REQUEST_TIMEOUT_S


def test_a_tenants_stale_read_answers_before_its_queued_updates(group):
    group.run_pki("issue", "tenant", "acme", group.get_tls_directory("acme"))
    # The last update ends after 30 s.
    reader, *writers = open_connections(group, "acme", 11)
    for connection in writers:
        connection.request("PUT", "/v1/slices/acme", json.dumps(SLICE))
    sockets = [connection.sock for connection in writers]
    assert select.select(sockets, [], [], 60)[0]
    reader.request("GET", "/v1/slices/acme?stale=true")
    assert reader.getresponse().status == 404
    assert group.read_log("c1").count("api: PUT") < len(writers) - 1


def test_abandoned_updates_do_not_wait_for_a_quorum(group):
    group.run_pki("issue", "tenant", "acme", group.get_tls_directory("acme"))
    connections = open_connections(group, "acme", 10)
    for connection in connections:
        connection.request("PUT", "/v1/slices/acme", json.dumps(SLICE))
        # SSLSocket.shutdown() would also stop decrypting the reply.
        socket.socket.shutdown(connection.sock, socket.SHUT_WR)
    # An update that starts before its client's shutdown does wait, and the others queue behind it.
    assert any(b"closed its side" in connection.getresponse().read() for connection in connections)


def test_status_answers_before_queued_requests(group):
    # The last of them starts after 27 s.
    connections = open_connections(group, "admin", 10 * THREAD_COUNT)
    for connection in connections:
        connection.request("DELETE", "/v1/slices/acme")
    assert not group.call_api("c1", "status")["quorum"]
    answered, _, _ = select.select([connection.sock for connection in connections], [], [], 0)
    assert len(answered) < 8 * THREAD_COUNT


def test_an_operators_read_answers_before_the_queued_requests_of_tenants(group):
    names = [f"t{index}" for index in range(THREAD_COUNT)]
    for name in names:
        group.run_pki("issue", "tenant", name, group.get_tls_directory(name))
    # The last update of each tenant ends after 30 s.
    connections = {name: open_connections(group, name, 10) for name in names}
    for name, writers in connections.items():
        for connection in writers:
            connection.request("PUT", f"/v1/slices/{name}", json.dumps(SLICE))
    wait_until(lambda: group.read_log("c1").count("api: PUT") > THREAD_COUNT, "the second updates")
    (reader,) = open_connections(group, "admin", 1)
    reader.request("GET", "/v1/slices/acme?stale=true")
    assert reader.getresponse().status == 404
    assert group.read_log("c1").count("api: PUT") < 8 * THREAD_COUNT


def test_a_tenants_query_answers_before_its_failing_queries(group):
    group.run_pki("issue", "tenant", "acme", group.get_tls_directory("acme"))

    def is_answered_first():
        with (group.open_connection("acme", ("c1", "api")) as failing,
              group.open_connection("acme", ("c1", "api")) as invalid):
            # Reading a reply also consumes any TLS session ticket, which select() would report.
            failing.request("GET", "/v1/slices/acme/flows?limit=x")
            failing.getresponse().read()
            failing.request("GET", "/v1/slices/acme/flows")
            time.sleep(0.5)
            invalid.request("GET", "/v1/slices/acme/flows?limit=x")
            assert invalid.getresponse().status == 400
            is_pending = not select.select([failing.sock], [], [], 0.5)[0]
            assert failing.getresponse().status == 503
            return is_pending

    wait_until(is_answered_first, "a reply during an earlier query")
