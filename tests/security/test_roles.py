"""What each role may do through the API."""

import concurrent.futures
import contextlib
import copy
import re
import socket

import pytest

from harness import TIMEOUT_S, wait_until


def create_caller(cluster, role, name):
    """Returns a function that calls the API as this identity and returns the HTTP status."""
    context = cluster.create_ssl_context(cluster.issue_certificate(role, name))

    def get_http_status(method, path, body=None, headers=()):
        try:
            cluster.call_api(method, path, body, context, headers)
        except RuntimeError as error:
            return int(re.search(r": (\d{3}) ", str(error))[1])
        return 200

    return get_http_status


def list_routes(cluster, name):
    return [(method.upper(), template.removeprefix("/v1/").format(name=name))
            for template, methods in cluster.call_api("GET", "openapi.json")["paths"].items()
            for method in methods if template.startswith("/v1/")]


def test_tenant_reaches_nothing_of_another_slice(cluster, create_slice):
    own, other = create_slice({"meter": {}}), create_slice({"meter": {}})
    context = cluster.create_ssl_context(cluster.issue_certificate("tenant", own.spec["name"]))
    slices = cluster.call_api("GET", "slices", ssl_context=context)["slices"]
    assert [view["name"] for view in slices] == [own.spec["name"]]
    call = create_caller(cluster, "tenant", own.spec["name"])
    for method, path in list_routes(cluster, other.spec["name"]):
        # monitoring/test_move_records.py covers the filters of moves and events.
        if method != "GET" or not re.fullmatch("slices|events|moves(/.*)?", path):
            assert call(method, path, other.spec if method == "PUT" else None) == 403, path
    assert other.get_view()["generation"] == "1"


def test_tenant_changes_functions_but_not_resources(cluster, create_slice):
    own, other = create_slice({"firewall": {}}), create_slice({"meter": {}})
    call = create_caller(cluster, "tenant", own.spec["name"])
    for suffix in ("", "/statistics", "/flows"):
        assert call("GET", own.path + suffix) == 200
    lan, wan = own.spec["attachments"]
    edge = own.spec["vswitches"][0]
    for change in (
            {"limits": {"packets_per_s": 90_000_000}},
            {"attachments": [other.spec["attachments"][0], wan]},
            {"attachments": [{**lan, "stream": {"listen": f"unix:{cluster.directory}/x"}}, wan]},
            {"attachments": [{**lan, "gateway": "gw2"}, wan]},
            {"vswitches": [{**edge, "functions": [{"firewall": {}}, {"meter": {}}]}]}):
        assert call("PUT", own.path, {**own.spec, **change}) == 403, change
    assert call("DELETE", own.path) == 403
    assert call("POST", own.path + "/release", {}) == 403
    assert create_caller(cluster, "tenant", "new")(
        "PUT", "slices/new", {**own.spec, "name": "new"}) == 403
    assert own.get_view()["generation"] == "1"
    spec = copy.deepcopy(own.spec)
    spec["vswitches"][0]["functions"] = [{"meter": {}}]
    assert call("PUT", own.path, spec) == 200
    assert "meter" in own.get_view()["spec"]["vswitches"][0]["functions"][0]


def test_tenant_changes_no_link_of_a_slice_with_a_contract(cluster, create_slice):
    """ISO-1851: another order of vswitches can cross a link between sites several times."""
    own = create_slice({"firewall": {}}, attachments=[
        {"name": "lan", "contract": {"committed_packets_per_s": 100}}, {"name": "wan"}])
    call = create_caller(cluster, "tenant", own.spec["name"])
    links = [{"from": "lan", "to": "edge.outside"}, {"from": "edge.inside", "to": "wan"}]
    assert call("PUT", own.path, {**own.spec, "links": links}) == 403
    own.spec["vswitches"][0]["functions"] = [{"meter": {}}]
    assert call("PUT", own.path, own.spec) == 200
    cluster.call_api("PUT", own.path, {**own.spec, "links": links})


def test_read_only_changes_nothing_and_a_switch_reaches_nothing(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    call = create_caller(cluster, "read-only", "monitor")
    for path in ("status", "switches", "slices", "operations", "moves", "upgrade", tenant.path):
        assert call("GET", path) == 200
    assert call("GET", "reservations") == 200
    call_as_switch = create_caller(cluster, "switch", tenant.spec["name"])
    for method, path in list_routes(cluster, tenant.spec["name"]):
        assert call_as_switch(method, path) in (403, 429), path
        if method != "GET" and not path.endswith("/trace"):
            assert call(method, path) == 403, path


def test_metrics_reaches_no_route_of_the_api_and_read_only_no_mapping_log(cluster, create_slice):
    """SEC-1641."""
    tenant = create_slice({"nat": {"pool": ["203.0.113.1"], "log_records": 16}})
    call = create_caller(cluster, "metrics", "prometheus")
    for method, path in list_routes(cluster, tenant.spec["name"]):
        assert call(method, path) == 403, path
    path = f"{tenant.path}/mappings?vswitch=edge"
    assert create_caller(cluster, "read-only", "monitor")("GET", path) == 403
    assert create_caller(cluster, "tenant", tenant.spec["name"])("GET", path) == 200


@pytest.mark.parametrize("headers", [
    {"Origin": "https://example.test"}, {"Origin": "null"}, {"Sec-Fetch-Site": "same-site"}])
def test_another_site_cannot_use_an_operators_browser(cluster, headers):
    call = create_caller(cluster, "operator", "browser")
    assert call("POST", "backup", headers=headers) == 403
    assert call("POST", "backup",
                headers={"Origin": cluster.url, "Sec-Fetch-Site": "same-origin"}) == 200


def test_body_of_a_refused_request_is_not_a_request(cluster):
    host, port = cluster.endpoint.split(":")
    body = "GET /v1/status HTTP/1.1\r\n\r\n"
    with cluster.ssl_context.wrap_socket(socket.create_connection((host, int(port)), TIMEOUT_S),
                                         server_hostname=host) as connection:
        connection.sendall(b"POST /v1/backup HTTP/1.1\r\nContent-Length: %d\r\n"
                           b"Content-Type: multipart/form-data; boundary=a\r\n\r\n" % len(body))
        reply = b""
        while not reply.rstrip().endswith(b"}"):
            reply += connection.recv(4096)
        assert reply.startswith(b"HTTP/1.1 415")
        try:
            connection.sendall(body.encode())
            assert connection.recv(4096) == b""
        except OSError as error:
            assert not isinstance(error, TimeoutError)


def test_stalled_clients_do_not_block_others(cluster):
    host, port = cluster.endpoint.split(":")
    context = cluster.create_ssl_context(cluster.issue_certificate("tenant", "stalled"))
    with contextlib.ExitStack() as stack:
        def open_connection():
            return stack.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))

        def open_tenant_connection():
            return stack.enter_context(context.wrap_socket(open_connection(), server_hostname=host))

        for _ in range(200):
            open_connection()
        for _ in range(16):
            connection = open_tenant_connection()
            connection.sendall(b"PUT /v1/slices/stalled HTTP/1.1\r\nContent-Length: 9\r\n"
                               b"Expect: 100-continue\r\n\r\n")
            assert connection.recv(4096).startswith(b"HTTP/1.1 100")
        assert open_tenant_connection().recv(4096).startswith(b"HTTP/1.1 429")
        assert create_caller(cluster, "tenant", "other")("GET", "slices") == 200
    call = create_caller(cluster, "tenant", "stalled")
    wait_until(lambda: call("GET", "slices") == 200, "closed connections to be released")


def test_rate_limit_applies_to_one_identity(cluster):
    call = create_caller(cluster, "tenant", "busy")
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        statuses = list(pool.map(lambda _: call("GET", "slices?stale=true"), range(400)))
    assert set(statuses) == {200, 429}
    assert statuses.count(200) >= 40
    assert create_caller(cluster, "tenant", "idle")("GET", "slices") == 200
