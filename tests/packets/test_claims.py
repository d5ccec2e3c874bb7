"""Real gateways report the scope of their addresses, and confirm their release."""

import os

import pytest

from harness import ETHERNET, Attachment, wait_until
from test_slice_directories import run_cli


def build_spec(name, lan_path, wan_path):
    return {
        "name": name,
        "attachments": [
            {"name": "lan", "gateway": "gw1", "stream": {"listen": f"unix:{lan_path}"}},
            {"name": "wan", "gateway": "gw2", "stream": {"listen": f"unix:{wan_path}"}}],
        "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


def test_a_relative_path_is_refused_until_the_absolute_one_is_released(cluster):
    path = cluster.directory / "shared"
    working_directory = os.readlink(f"/proc/{cluster.find_process('gw1')[0]}/cwd")
    cluster.call_api("PUT", "slices/red", build_spec("red", path, cluster.directory / "red"))
    blue = build_spec("blue", "./" + os.path.relpath(path, working_directory),
                      cluster.directory / "blue")
    with pytest.raises(RuntimeError, match="409 .*attachment red/lan already listens"):
        cluster.call_api("PUT", "slices/blue", blue)
    cluster.call_api("DELETE", "slices/red")
    with pytest.raises(RuntimeError, match="409 .*`zinnia release red`"):
        cluster.call_api("PUT", "slices/blue", blue)
    assert cluster.call_api("POST", "slices/red/release", {})["released_count"] == 2
    assert cluster.call_api("PUT", "slices/blue", blue)["outcome"] == "OUTCOME_CREATED"
    events = cluster.call_api("GET", "events")["events"]
    assert ("ReservationEnded", "red") in [(event["type"], event["slice"]) for event in events]


def test_another_spelling_of_a_socket_path_keeps_the_client(cluster):
    lan_path, wan_path = cluster.directory / "respelled-lan", cluster.directory / "respelled-wan"

    def apply_slice(path):
        cluster.call_api("PUT", "slices/respelled", build_spec("respelled", path, wan_path))
        run_cli(cluster, "wait", "slices", "respelled")

    apply_slice(lan_path)
    lan, wan = Attachment(lan_path), Attachment(wan_path)
    working_directory = os.readlink(f"/proc/{cluster.find_process('gw1')[0]}/cwd")
    for path in (lan_path, "./" + os.path.relpath(lan_path, working_directory), lan_path):
        apply_slice(path)
        lan.send_packets(ETHERNET / bytes(50))
        wan.expect_packets(ETHERNET / bytes(50))
    apply_slice(cluster.directory / "respelled-other")
    assert lan.socket.recv(1) == b""
    assert not lan_path.exists()


def test_a_gateway_refuses_a_socket_path_with_a_symbolic_link(cluster):
    """It could be the socket of another slice, whose gateway is restarting."""
    (cluster.directory / "alias").symlink_to(".")
    cluster.call_api("PUT", "slices/green", build_spec(
        "green", cluster.directory / "alias" / "aliased", cluster.directory / "green"))

    def is_refused():
        return "symbolic link" in str(cluster.call_api("GET", "slices/green"))

    path = cluster.directory / "aliased"
    wait_until(lambda: path.exists() or is_refused(), "the gateway's decision")
    assert not path.exists()


def test_a_socket_path_with_a_symbolic_link_claims_its_real_path(cluster):
    """The clients of the first slice would connect to the second one."""
    directory = cluster.directory
    (directory / "link").symlink_to(".")
    cluster.call_api("PUT", "slices/first",
                     build_spec("first", directory / "link" / "real", directory / "first"))
    wait_until(lambda: "symbolic link" in str(cluster.call_api("GET", "slices/first")),
               "the gateway's report")
    second = build_spec("second", directory / "real", directory / "second")
    with pytest.raises(RuntimeError, match="409 .*attachment first/lan already listens"):
        cluster.call_api("PUT", "slices/second", second)
    cluster.call_api("DELETE", "slices/first")
    with pytest.raises(RuntimeError, match="409 .*`zinnia release first`"):
        cluster.call_api("PUT", "slices/second", second)
    assert cluster.call_api("POST", "slices/first/release", {})["released_count"] == 3
    assert cluster.call_api("PUT", "slices/second", second)["outcome"] == "OUTCOME_CREATED"
