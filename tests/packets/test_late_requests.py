"""A change takes effect once, and not after its client has had the result of another attempt."""

import http.client
import json
import os
import signal
import uuid

import pytest

from harness import TIMEOUT_S, wait_until

METER = {"meter": {}}


def prepare_attempts(cluster, method, path, body=None):
    """Returns functions that send the first attempt of a request, and its retry."""
    headers = {"Zinnia-Request-Id": uuid.uuid4().hex}
    return (lambda: cluster.call_api(method, path, body, headers=headers),
            lambda: cluster.call_api(method, path, body,
                                     headers={**headers, "Zinnia-Retry": "true"}))


def set_description(tenant, description):
    tenant.cluster.call_api("PUT", tenant.path, {**tenant.spec, "description": description})


def get_description(tenant):
    return tenant.get_view()["spec"]["description"]


@pytest.mark.parametrize("initial, outcome", [("1", "OUTCOME_UPDATED"), ("2", "OUTCOME_UNCHANGED")])
def test_late_update_does_not_revert_a_later_one(cluster, create_slice, initial, outcome):
    tenant = create_slice(METER, description=initial)
    send_first, send_retry = prepare_attempts(cluster, "PUT", tenant.path,
                                              {**tenant.spec, "description": "2"})
    assert send_retry()["outcome"] == outcome
    set_description(tenant, "3")
    assert send_first()["outcome"] == outcome
    assert get_description(tenant) == "3"


def test_retry_after_a_lost_reply_does_not_revert_another_update(cluster, create_slice):
    tenant = create_slice(METER)
    send_first, send_retry = prepare_attempts(cluster, "PUT", tenant.path,
                                              {**tenant.spec, "description": "2"})
    send_first()
    set_description(tenant, "3")
    assert send_retry()["outcome"] == "OUTCOME_UPDATED"
    assert get_description(tenant) == "3"


def test_late_deletion_spares_a_recreated_slice(cluster, create_slice):
    tenant = create_slice(METER)
    send_first, send_retry = prepare_attempts(cluster, "DELETE", tenant.path)
    send_retry()
    send_retry()
    for attachment in tenant.spec["attachments"]:
        attachment["stream"]["listen"] += "2"
    set_description(tenant, "recreated")
    send_first()
    assert get_description(tenant) == "recreated"


def test_late_attempt_of_a_refused_request_is_refused(cluster, create_slice):
    send_first, send_retry = prepare_attempts(cluster, "DELETE", "slices/later")
    with pytest.raises(RuntimeError, match="404"):
        send_retry()
    tenant = create_slice(METER, name="later", description="1")
    with pytest.raises(RuntimeError, match="404"):
        send_first()
    assert get_description(tenant) == "1"


def test_different_requests_with_one_id_both_take_effect(cluster, create_slice):
    tenant = create_slice(METER)
    for description in ("1", "2"):
        cluster.call_api("PUT", tenant.path, {**tenant.spec, "description": description},
                         headers={"Zinnia-Request-Id": "constant"})
        assert get_description(tenant) == description


def test_resumed_controller_drops_the_request_of_a_client_that_has_left(cluster, create_slice):
    tenant = create_slice(METER, description="1")
    identity = cluster.issue_certificate("operator", "disconnected")
    connection = http.client.HTTPSConnection(cluster.endpoint, timeout=TIMEOUT_S,
                                             context=cluster.create_ssl_context(identity))
    connection.request("GET", "/v1/status")
    connection.getresponse().read()
    process_id, _ = cluster.find_process("c1")
    os.kill(process_id, signal.SIGSTOP)
    try:
        connection.request("PUT", f"/v1/{tenant.path}",
                           json.dumps({**tenant.spec, "description": "2"}))
        connection.close()
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: f"{tenant.path} by operator disconnected"
               in (cluster.log_directory / "c1.log").read_text(), "the end of the request")
    assert get_description(tenant) == "1"
