"""Controller processes without switches, whose data directories a test can edit."""

import base64
import contextlib
import glob
import http.client
import json
import os
import pathlib
import socket
import subprocess

from harness import TIMEOUT_S, start_child, wait_until

PROGRAMS = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"])
NAMES = ("c1", "c2", "c3")
TIMERFD_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int timerfd_settime(int descriptor, int flags, const void* value, void* old_value) {
  return syscall(SYS_timerfd_settime, descriptor, flags, value, old_value);
}
"""


def build_faketime_preload(output_directory):
    """Returns an LD_PRELOAD with libfaketime, but without its timerfd_settime().

    That function also offsets monotonic deadlines, which stops every timer of an event loop.
    """
    override = output_directory / "timerfd.so"
    subprocess.run(["g++", "-shared", "-fPIC", "-o", override, "-x", "c++", "-"],
                   input=TIMERFD_SOURCE, text=True, check=True)
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return f"{override}:{library}"


def encode_bytes(text):
    return base64.b64encode(text.encode()).decode()


class ControllerGroup(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.processes = {}
        self.addresses = {(name, service): self.reserve_address() for name in NAMES
                          for service in ("api", "switch", "client", "peer", "supervisor")}
        self.callback(lambda: self.stop_controllers(*self.processes))

    def reserve_address(self):
        """The kernel does not assign a bound port, but a server with SO_REUSEADDR can bind it."""
        reservation = self.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def get_program_directory(self, _name):
        return PROGRAMS

    def start_controller(self, name, options=("--insecure",), environment=None, members=NAMES):
        cluster = ",".join(f"{other}={self.addresses[other, 'peer']}:"
                           f"{self.addresses[other, 'supervisor'].split(':')[1]}"
                           for other in members)
        with open(self.directory / f"{name}.log", "wb") as log:
            self.processes[name] = start_child(
                [self.get_program_directory(name) / "zinnia-controller", "--name", name,
                 "--cluster", cluster, "--data-directory", self.directory / name,
                 "--api-listen", self.addresses[name, "api"],
                 "--switch-listen", self.addresses[name, "switch"],
                 "--store-client-listen", self.addresses[name, "client"], *options],
                stderr=log, env=environment)

    def start_controllers(self, *names):
        for name in names:
            self.start_controller(name)

    def stop_controllers(self, *names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait(TIMEOUT_S)
            print(self.read_log(name))

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def wait_for_log(self, *texts):
        """Waits until each running controller has logged one of `texts`."""
        wait_until(lambda: all(any(text in self.read_log(name) for text in texts)
                               for name in self.processes), texts)

    def wait_for_voters(self):
        self.wait_for_log("voting in generation")

    def send_request(self, name, service, path, body=None):
        with contextlib.closing(http.client.HTTPConnection(self.addresses[name, service],
                                                           timeout=TIMEOUT_S)) as connection:
            connection.request("GET" if body is None else "POST", path,
                               None if body is None else json.dumps(body),
                               {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None

    def call_etcd(self, name, path, **body):
        return json.loads(wait_until(
            lambda: self.send_request(name, "client", f"/v3/{path}", body), path))

    def write_value(self, name, key, value):
        self.call_etcd(name, "kv/put", key=encode_bytes(key), value=encode_bytes(value))

    def read_values(self, key):
        """Returns the value of `key` in each running member."""
        responses = [self.call_etcd(name, "kv/range", key=encode_bytes(key))
                     for name in self.processes]
        return [base64.b64decode(response["kvs"][0]["value"]).decode()
                if "kvs" in response else None for response in responses]

    def list_member_directories(self, name):
        return list((self.directory / name / "store").glob("member-*"))

    def wait_for_verification(self):
        wait_until(lambda: all(len(self.list_member_directories(name)) == 1
                               for name in self.processes), "the deletion of former directories")

    def find_file(self, name, pattern):
        (path,) = (self.directory / name / "store").glob(f"member-*/{pattern}")
        return path
