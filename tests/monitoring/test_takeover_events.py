"""Takeovers that happen without a controller raise one event each afterwards."""

import pathlib
import select
import tempfile

import pytest

from harness import SCENARIO, TIMEOUT_S, Attachment, Cluster, wait_until
from monitoring_support import pause_daemons

GATEWAYS = ["gw1", "gw2", "gw3"]


@pytest.fixture(name="cluster")
def start_cluster_with_four_gateways():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory), SCENARIO.replace("count: 2", "count: 4"))
        yield cluster
        cluster.stop_processes()


def wait_for_start_record(clients):
    """Returns the name of the gateway that has become active."""
    sockets = {client.socket: name for name, client in clients.items()}
    return sockets[select.select(sockets, [], [], TIMEOUT_S)[0][0]]


def test_two_takeovers_without_a_quorum_name_their_gateways(cluster):
    cluster.call_api("PUT", "slices/mobile", {
        "attachments": [
            {"name": "lan", "gateways": GATEWAYS,
             "stream": {"listen": f"unix:{cluster.directory}/lan-{{gateway}}"}},
            {"name": "wan", "gateway": "gw4",
             "stream": {"listen": f"unix:{cluster.directory}/wan"}}],
        "vswitches": [{"name": "edge"}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})

    def is_protected():
        view = cluster.call_api("GET", "slices/mobile")
        return view["health"] == "HEALTH_PROTECTED" and len(view["attachments"][0]["standbys"]) == 2

    wait_until(is_protected, "two standbys")
    clients = {name: Attachment(cluster.directory / f"lan-{name}") for name in GATEWAYS}
    names = [wait_for_start_record(clients)]
    controllers = [view["name"] for view in cluster.call_api("GET", "status")["controllers"]]
    with pause_daemons(cluster, controllers):
        while len(clients) > 1:
            clients.pop(names[-1]).close_socket()
            cluster.kill_switch(names[-1])
            names.append(wait_for_start_record(clients))

    def get_lan():
        return cluster.call_api("GET", "slices/mobile?stale=true")["attachments"][0]

    wait_until(lambda: get_lan()["gateway"] == names[2], "the record of the last takeover")
    assert [event["message"] for event in cluster.call_api("GET", "events")["events"]
            if event["type"] == "GatewayTakeover"] == [
        f"mobile/lan: gateway {names[index + 1]} has taken over from {names[index]}"
        for index in range(2)]
    assert get_lan()["takeover_count"] == "2"
