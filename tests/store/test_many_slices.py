"""RST-58: a restart of all controllers with many slices."""

import contextlib
import http.client
import json
import shutil

from controller_group import NAMES
from harness import TIMEOUT_S, wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec

SLICE_COUNT = 300


def put_slice(group, spec):
    with contextlib.closing(http.client.HTTPConnection(group.addresses["c1", "api"],
                                                       timeout=TIMEOUT_S)) as connection:
        connection.request("PUT", f"/v1/slices/{spec['name']}", json.dumps(spec),
                           {"Content-Type": "application/json"})
        response = connection.getresponse()
        body = response.read()
        assert response.status in (200, 201, 503), body
        return response.status != 503


def is_serving(group, name, vswitch_count):
    status = json.loads(group.send_request(name, "api", "/v1/status"))
    return not status["problems"] and status["protected_vswitch_count"] == vswitch_count


def test_restart_confirms_the_slices_in_few_transactions(tmp_path):
    with SwitchGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        for index in range(SLICE_COUNT):
            spec = build_spec(f"tenant{index}", f"tenant{index}-lan")
            wait_until(lambda: put_slice(group, spec), spec["name"])
        wait_until(lambda: is_serving(group, "c1", SLICE_COUNT), "protected slices")
        group.stop_controllers(*NAMES)
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        for name in NAMES:
            wait_until(lambda: is_serving(group, name, SLICE_COUNT), f"protected slices at {name}")
        # The revisions of a rebuilt store start at 1, and each transaction adds one.
        assert int(group.call_etcd("c1", "maintenance/status")["header"]["revision"]) < SLICE_COUNT
    shutil.rmtree(tmp_path)
