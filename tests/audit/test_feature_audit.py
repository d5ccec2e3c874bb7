"""One short case of run_feature_audit.py, whose record is then edited to break each promise."""
import json
import os
import subprocess
from pathlib import Path

import pytest

import run_feature_audit
from features.random_cases import SMOKE_TENANT
from features.record_checker import GatewayFault, check_record
from features.tenants import build_tenant
from records import CONNECTED, INSIDE, OUTSIDE, RECEIVED, Event, read_events


@pytest.fixture(scope="module", name="record")
def run_smoke_case(tmp_path_factory) -> tuple[list[Event], list[dict]]:
    directory = tmp_path_factory.mktemp("features") / "output"
    # With this failure timeout, no stall of the machine evicts a lane.
    subprocess.run([Path(run_feature_audit.__file__), os.environ["ZINNIA_BINARY_DIRECTORY"],
                    directory, "--cases", "smoke", "--failure-timeout-ms", "3000"], check=True)
    return (list(read_events(directory / "smoke" / "tenant0.events")),
            json.loads((directory / "smoke" / "tenant0.flows.json").read_text()))


def find_arrival(events: list[Event]) -> int:
    """Returns the index of the third request of flow 0 at the servers."""
    return [index for index, event in enumerate(events)
            if (event.kind, event.side, event.flow) == (RECEIVED, OUTSIDE, 0)][2]


@pytest.mark.parametrize("rule, edit_tail", [
    (None, lambda first, rest: [first, *rest]),
    ("lost", lambda first, rest: rest),
    ("duplicate", lambda first, rest: [first, first, *rest]),
    ("reordered", lambda first, rest: [*rest, first]),
    ("cross_tenant", lambda first, rest: [first, first._replace(tenant=1), *rest]),
    ("translation_changed", lambda first, rest: [first._replace(source=first.source ^ 1), *rest]),
])
def test_an_edited_arrival_breaks_its_rule(record, rule, edit_tail):
    events, flows = record
    index = find_arrival(events)
    edited = events[:index] + edit_tail(events[index], events[index + 1:])
    assert set(check_record(SMOKE_TENANT, edited, flows, []).violations) == {rule} - {None}


@pytest.mark.parametrize("rule, edit_entry", [
    ("entry_missing", lambda entry: []),
    ("flow_listed_twice", lambda entry: [entry, entry]),
    ("meter", lambda entry: [{**entry, "packets": int(entry["packets"]) - 1}]),
    ("meter", lambda entry: [{**entry, "packets": int(entry["packets"]) + 1}]),
])
def test_an_edited_meter_entry_breaks_its_rule(record, rule, edit_entry):
    events, flows = record
    edited = [result for entry in flows
              for result in (edit_entry(entry) if entry["function"] == "meter" else [entry])]
    assert set(check_record(SMOKE_TENANT, events, edited, []).violations) == {rule}


@pytest.mark.parametrize("kind, gateways, activations, is_crash, offset_s, is_exempt", [
    ("stream_lanes", "ga1 ga2", [], False, 0, True),
    ("stream_lanes", "ga1 ga2", [], True, -10, False),
    ("stream_lanes", "ga1 ga2", [], True, 1000, False),
    ("stream_lanes", "ga2 ga3", [], True, 0, False),
    ("stream", "ga1", [0, 0], True, 0, True),
    ("stream", "ga1", [0, 0], False, 0, False),
    ("stream", "ga1 ga2", [0, 1], False, 0, True),
    ("stream", "ga1 ga2", [0], False, 0, False),
    ("stream", "ga1 ga2", [1], True, 0, False),
])
def test_only_a_crash_takeover_or_eviction_of_a_used_gateway_exempts_a_loss(
        record, kind, gateways, activations, is_crash, offset_s, is_exempt):
    """ga1 fails `offset_s` after the lost frame. The second of `activations` is in that fault."""
    events, flows = record
    index = find_arrival(events)
    start_time = events[index].time + offset_s
    edited = events[:index] + events[index + 1:] + [
        Event(CONNECTED, INSIDE, start_time - 0.5 + number, flow=gateway_index)
        for number, gateway_index in enumerate(activations)]
    verdict = check_record(build_tenant(0, gateways, "ga3", kind=kind), edited, flows,
                           [GatewayFault("ga1", is_crash, start_time, start_time + 1)])
    assert set(verdict.violations) == (set() if is_exempt else {"lost"})
