"""The event stream, and the daemons' JSON logs."""

import concurrent.futures
import json
import socket
import subprocess

import pytest

from harness import TIMEOUT_S, wait_until
from monitoring_support import (BINARY_DIRECTORY, FIREWALL, get_endpoints, run_zinnia,
                                start_zinnia)


def get_cursor(cluster):
    return cluster.call_api("GET", "events?limit=1")["next_cursor"]


def read_events(cluster, cursor, endpoint=None):
    """Returns the events after `cursor`, without the times at which the replica saw them."""
    output = run_zinnia(cluster, "events", "-o", "json", "--cursor", cursor, endpoint=endpoint)
    return [{**json.loads(line), "time_s": 0} for line in output.splitlines()]


def test_replicas_return_the_same_events(cluster, create_slice):
    cursor = get_cursor(cluster)
    tenant = create_slice(FIREWALL)
    tenant.move_vswitch()
    tenant.kill_primary()
    events = read_events(cluster, cursor)
    for endpoint in get_endpoints(cluster):
        assert read_events(cluster, cursor, endpoint)[:len(events)] == events
    remaining_types = iter(event["type"] for event in events)
    for expected in ["SliceCreated", "MoveCopying", "MoveArmed", "MoveCommitted", "Failover"]:
        assert expected in remaining_types, events
    assert {"OperationSucceeded", "SwitchRestarted"} <= {event["type"] for event in events}
    assert "StateLost" not in {event["type"] for event in events}

    paged_events = []
    while len(paged_events) < len(events):
        page = cluster.call_api("GET", f"events?limit=1&cursor={cursor}")
        assert page["events"] and not page["incomplete"]
        paged_events += [{**event, "time_s": 0} for event in page["events"]]
        cursor = page["next_cursor"]
    assert paged_events == events


def test_follow_reports_a_loss_of_state(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    name = tenant.spec["name"]
    follower = start_zinnia(cluster, "events", "--follow", "--slice", name, "-o", "json")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            events = map(json.loads, follower.stdout)
            assert next(events)["type"] == "SliceCreated"
            loss = executor.submit(next, filter(lambda event: event["type"] == "StateLost", events))
            view = tenant.get_vswitch()
            commands = {switch: cluster.kill_switch(switch)
                        for switch in [view["primary"], *view["backups"]]}
            for switch, arguments in commands.items():
                cluster.launch_switch(switch, arguments)
            event = loss.result(TIMEOUT_S)
            assert (event["slice"], event["vswitch"]) == (name, "edge")
        finally:
            follower.terminate()
            follower.wait()
    tenant.wait_until_protected()
    wait_until(lambda: all(switch["connected"] for switch in cluster.get_switches()), "switches")


def test_long_poll_ends_with_an_event(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    cursor = get_cursor(cluster)
    assert cluster.call_api("GET", f"events?cursor={cursor}&wait_s=0.2")["events"] == []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        page = executor.submit(cluster.call_api, "GET", f"events?cursor={cursor}&wait_s=50")
        cluster.call_api("PUT", tenant.path, {**tenant.spec, "description": "changed"})
        assert [event["type"] for event in page.result()["events"]] == ["SliceUpdated"]


def test_old_and_malformed_cursors(cluster):
    assert cluster.call_api("GET", "events?cursor=0-1")["incomplete"]
    assert "cursor must" in run_zinnia(cluster, "events", "--cursor", "soon", exit_code=2)


@pytest.mark.parametrize("program", ["zinnia-switch", "zinnia-controller"])
def test_json_log_keeps_text_on_one_line(program, tmp_path):
    name = 'a"b\\c\nd'
    (tmp_path / "file").touch()
    # The switch finds its port in use, and the controller cannot create its directory.
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.socket(type=socket.SOCK_DGRAM) as occupant:
        occupant.bind(("127.0.0.1", 0))
        arguments = ["--data-directory", tmp_path / "file" / "data"]
        if program == "zinnia-switch":
            arguments = ["--site", "a", "--machine", "m",
                         "--controllers", f"127.0.0.1:{listener.getsockname()[1]}",
                         "--listen", f"127.0.0.1:{occupant.getsockname()[1]}"]
        result = subprocess.run(
            [BINARY_DIRECTORY / program, *arguments, "--name", name, "--log-format", "json",
             "--insecure"],
            capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    record = [json.loads(line) for line in result.stderr.splitlines()][-1]
    assert list(record) == ["time", "level", "name", "message"]
    assert (record["level"], record["name"]) == ("error", name)
