"""Calls the HTTP API of any controller, and records each call with its answer."""
import http.client
import json
import random
import ssl
import time
from pathlib import Path

from layout import Layout
from records import JsonLog

CONNECT_TIMEOUT_S = 1
REPLY_TIMEOUT_S = 6
RETRY_TIMEOUT_S = 600
VSWITCH_FIELDS = ("name", "primary", "backups", "epoch", "term", "config_version", "health",
                  "state_lost_at_s")


def summarize_slices(reply: dict) -> dict:
    """Keeps the fields of a SliceList that the checker reads."""
    return {"slices": [
        {"name": view["name"], "generation": view["generation"], "health": view["health"],
         "attachments": [(attachment["gateway"], attachment["takeover_count"])
                         for attachment in view["attachments"]],
         "vswitches": [{field: vswitch[field] for field in VSWITCH_FIELDS}
                       for vswitch in view["vswitches"]]}
        for view in reply["slices"]]}


class ApiClient:
    def __init__(self, layout: Layout, log: JsonLog | None, tls_directory: Path | None):
        self.controllers = {machine.name: machine
                            for machine in layout.select_machines("controller")}
        self._log = log
        self._context = None
        if tls_directory:
            self._context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
            self._context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")

    def call_controller(self, controller: str, method: str, path: str,
                        body: dict | None = None) -> tuple[int, dict]:
        """Returns the HTTP status and the reply. Status 0 means that no answer arrived."""
        machine = self.controllers[controller]
        address = (machine.address, machine.ports["api"])
        connection = (
            http.client.HTTPSConnection(*address, timeout=CONNECT_TIMEOUT_S, context=self._context)
            if self._context else http.client.HTTPConnection(*address, timeout=CONNECT_TIMEOUT_S))
        start = time.time()
        try:
            connection.connect()
            connection.sock.settimeout(REPLY_TIMEOUT_S)
            connection.request(method, "/v1" + path, None if body is None else json.dumps(body),
                               {"Content-Type": "application/json"})
            response = connection.getresponse()
            status, reply = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            status, reply = 0, {"error": repr(error)}
        finally:
            connection.close()
        if status == 200 and path == "/slices":
            reply = summarize_slices(reply)
        if self._log:
            self._log.append(controller=controller, method=method, path=path, body=body,
                             start=start, end=time.time(), status=status,
                             reply={} if "flows" in reply else reply)
        return status, reply

    def call_any(self, method: str, path: str, body: dict | None = None) -> tuple[int, dict]:
        """Repeats the call on random controllers until one with a quorum answers."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while time.monotonic() < deadline:
            status, reply = self.call_controller(random.choice(list(self.controllers)), method,
                                                 path, body)
            if status not in (0, 503):
                return status, reply
            time.sleep(0.05)
        raise TimeoutError(f"{method} {path}: no answer in {RETRY_TIMEOUT_S} s; last: {reply}")

    def wait_until_protected(self, slice_names: set[str], timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            views = self.call_any("GET", "/slices")[1]["slices"]
            if slice_names <= {view["name"] for view in views
                               if view["health"] == "HEALTH_PROTECTED"}:
                return True
            time.sleep(0.1)
        return False
