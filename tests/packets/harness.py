"""Drives a lab cluster of real processes through its HTTP API and stream attachments."""

import contextlib
import itertools
import json
import os
import pathlib
import re
import select
import signal
import socket
import ssl
import struct
import subprocess
import tempfile
import time
import urllib.error
import urllib.request

from scapy.layers.inet6 import ICMPv6MLReport, ICMPv6ND_NA
from scapy.layers.l2 import ARP, Ether
from scapy.utils6 import in6_getnsma

TIMEOUT_S = 60
# Explicit addresses keep Scapy from resolving any on the host's network.
ETHERNET = Ether(src="02:00:00:00:00:01", dst="02:00:00:00:00:02")
SCENARIO = """
topology:
  sites:
    - name: core
      machines:
        - {name: host, count: 6, switches: [{name: s}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
"""


def wait_until(condition, description):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_S} s: {description}"
        time.sleep(0.02)
    return result


def serialize_frame(packet):
    """Returns the bytes of `packet`, behind ETHERNET if it is a Scapy packet without one."""
    return bytes(packet if isinstance(packet, (bytes, Ether)) else ETHERNET / packet)


def get_announced_address(frame):
    """Returns the address in a gratuitous ARP or unsolicited advertisement to all hosts."""
    packet = Ether(frame)
    if ARP in packet and packet.dst == "ff:ff:ff:ff:ff:ff" and packet.psrc == packet.pdst:
        return packet.psrc
    if ICMPv6ND_NA in packet and packet.dst == "33:33:00:00:00:01" and not packet.S:
        return packet.tgt
    return None


def is_group_report(frame, addresses):
    """Whether it is an MLD report for the solicited-node group of one of `addresses`."""
    packet = Ether(frame)
    return ICMPv6MLReport in packet and socket.inet_pton(socket.AF_INET6, packet.mladdr) in (
        in6_getnsma(socket.inet_pton(socket.AF_INET6, address))
        for address in addresses if ":" in address)


class Attachment:
    """The client of one stream attachment, which is routed if it has `addresses`."""

    def __init__(self, path, addresses=()):
        self.gateway_addresses = {address.partition("/")[0] for address in addresses}
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(TIMEOUT_S)
        self.socket.connect(str(path))
        self.reader = self.socket.makefile("rb")

    def send_packets(self, *packets):
        frames = map(serialize_frame, packets)
        self.socket.sendall(b"".join(struct.pack("!I", len(frame)) + frame for frame in frames))

    def receive_any_frame(self):
        (size,) = struct.unpack("!I", self.reader.read(4))
        return self.reader.read(size)

    def receive_frame(self):
        """Skips only the gateway's announcements of its addresses and groups, sent by a timer."""
        frame = self.receive_any_frame()
        while self.gateway_addresses and (get_announced_address(frame) in self.gateway_addresses
                                          or is_group_report(frame, self.gateway_addresses)):
            frame = self.receive_any_frame()
        return frame

    def receive_packet(self):
        return Ether(self.receive_frame())

    def expect_packets(self, *packets):
        """Asserts that the next frames equal `packets` byte for byte."""
        for expected in map(serialize_frame, packets):
            actual = self.receive_frame()
            assert actual == expected, f"received {Ether(actual)!r}, expected {Ether(expected)!r}"

    def close_socket(self):
        self.reader.close()
        self.socket.close()


class Slice:
    """A slice whose attachments are attributes, such as `lan` and `wan`."""

    def __init__(self, cluster, spec):
        self.cluster = cluster
        self.spec = spec
        self.path = f"slices/{spec['name']}"
        self.attachments = {}
        self.apply_spec()

    def __getattr__(self, name):
        return self.attachments[name]

    def apply_spec(self):
        """Applies `spec`, which the caller may have edited, and waits until it is in effect."""
        for index, attachment in enumerate(self.spec["attachments"]):
            attachment.setdefault("gateway", f"gw{index % 2 + 1}")
            if "vxlan" not in attachment:
                attachment["stream"] = {"listen": f"unix:{self.get_socket_path(attachment)}"}
        previous = self.get_view() if self.attachments else None
        self.cluster.call_api("PUT", self.path, self.spec)
        if previous:
            wait_until(lambda: any(
                int(new["config_version"]) > int(old["config_version"])
                for old, new in zip(previous["vswitches"], self.get_view()["vswitches"])),
                "a higher config_version")
        self.wait_until_protected()
        for attachment in self.spec["attachments"]:
            if "stream" in attachment and attachment["name"] not in self.attachments:
                self.attachments[attachment["name"]] = Attachment(self.get_socket_path(attachment),
                                                                  attachment.get("addresses", ()))

    def get_socket_path(self, attachment):
        return self.cluster.directory / f"{self.spec['name']}-{attachment['name']}"

    def get_view(self):
        return self.cluster.call_api("GET", self.path)

    def get_vswitch(self, name=None):
        return next(view for view in self.get_view()["vswitches"] if name in (None, view["name"]))

    def list_shards(self, name=None):
        """A vswitch without `sharding` is its own only shard."""
        view = self.get_vswitch(name)
        return view.get("shards") or [view]

    def wait_until_protected(self):
        wait_until(lambda: self.get_view()["health"] == "HEALTH_PROTECTED", "HEALTH_PROTECTED")

    def get_statistics(self):
        return self.cluster.call_api("GET", f"{self.path}/statistics")

    def get_drop_count(self, reason):
        return int(self.get_statistics()["drops"].get(reason, 0))

    def get_counters(self, function_name):
        """Returns a function's counters, including `flow_count`."""
        function = next(function for endpoint in self.get_statistics()["endpoints"]
                        for function in endpoint["statistics"]["functions"]
                        if function["name"] == function_name)
        counters = {**function["counters"], "flow_count": function["flow_count"]}
        return {name: int(value) for name, value in counters.items()}

    def get_flows(self):
        flows = []
        cursor = 0
        while True:
            page = self.cluster.call_api("GET", f"{self.path}/flows?limit=1000&cursor={cursor}")
            flows += page["flows"]
            if not (cursor := int(page["next_cursor"])):
                return flows

    @contextlib.contextmanager
    def expect_drops(self, reason, count=1):
        """Asserts that the block causes exactly `count` drops for `reason`."""
        expected = self.get_drop_count(reason) + count
        yield
        wait_until(lambda: self.get_drop_count(reason) >= expected, f"{expected} {reason} drops")
        assert self.get_drop_count(reason) == expected

    def move_vswitch(self, name=None, **options):
        """Moves each shard to a switch without its replica, so that its state is copied."""
        for view in self.list_shards(name):
            self.move_shard(view, **options)

    def move_shard(self, view, **options):
        target = next(switch["name"] for switch in self.cluster.get_switches()
                      if not switch["gateway"] and switch["connected"]
                      and switch["name"] not in [view["primary"], *view["backups"]])
        request = {"move": {"slice": self.spec["name"], "vswitch": view["name"], "to": target},
                   **options}
        operation = self.cluster.call_api("POST", "operations", request)
        operation = self.cluster.call_api("GET", f"operations/{operation['id']}?wait_s=50")
        assert operation["state"] == "STATE_SUCCEEDED", operation
        self.wait_until_protected()

    def kill_primary(self, name=None):
        """Kills each shard's primary process, waits for the failover and restarts the process."""
        for index in range(len(self.list_shards(name))):
            primary = self.list_shards(name)[index]["primary"]
            arguments = self.cluster.kill_switch(primary)
            wait_until(lambda: self.list_shards(name)[index]["primary"] != primary, "a new primary")
            self.cluster.start_switch(primary, arguments)
            self.wait_until_protected()

    def delete_slice(self):
        for attachment in self.attachments.values():
            attachment.close_socket()
        self.cluster.call_api("DELETE", self.path)


class Cluster:
    """Three controllers, the switches s1 to s6 and the gateways gw1 and gw2."""

    def __init__(self, directory, scenario=SCENARIO):
        self.directory = directory
        self.slice_numbers = itertools.count(1)
        self.restarted_switches = {}
        scenario_path = directory / "scenario.yaml"
        scenario_path.write_text(scenario)
        program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia-lab"
        self.lab = start_child([program, "up", "--foreground", scenario_path], text=True,
                               stdout=subprocess.PIPE,
                               env={**os.environ, "XDG_CONFIG_HOME": str(directory)})
        summary = {}
        for line in self.lab.stdout:
            if match := re.match(r" +(API|logs|CA|TLS) +(.+)", line):
                summary[match[1]] = match[2]
            if "TLS" in summary:
                break
        else:
            raise RuntimeError(f"zinnia-lab exited with code {self.lab.wait()}")
        self.endpoint = summary["API"].split(",")[0]
        self.url = f"https://{self.endpoint}"
        self.log_directory, self.ca_directory, self.tls_directory = (
            pathlib.Path(summary[name]) for name in ("logs", "CA", "TLS"))
        # The lab keeps its stores outside TMPDIR, where a failed test would not find their logs.
        for path in self.ca_directory.parent.glob("*/store/etcd.log"):
            (self.log_directory / f"{path.parents[1].name}-running-etcd.log").symlink_to(path)
        self.ssl_context = self.create_ssl_context(self.tls_directory)
        os.environ["ZINNIA_TLS_DIRECTORY"] = str(self.tls_directory)
        self.environment = {**os.environ, "XDG_CONFIG_HOME": str(directory)}

    def create_ssl_context(self, tls_directory):
        """Trusts this cluster's controllers and presents the certificate in `tls_directory`."""
        context = ssl.create_default_context(cafile=self.tls_directory / "ca.crt")
        if tls_directory:
            context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
        return context

    def issue_certificate(self, role, name, *options, ca_directory=None, environment=None):
        """Returns a new TLS directory."""
        directory = pathlib.Path(tempfile.mkdtemp(dir=self.directory))
        subprocess.run([pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia", "pki",
                        "issue", role, name, directory, "--ca", ca_directory or self.ca_directory,
                        *options], env=environment, check=True)
        return directory

    def call_api(self, method, path, body=None, ssl_context=None, headers=()):
        request = urllib.request.Request(f"{self.url}/v1/{path}", method=method,
                                         data=body and json.dumps(body).encode(),
                                         headers={"Content-Type": "application/json",
                                                  **dict(headers)})
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl_context or self.ssl_context))
        try:
            with opener.open(request, timeout=TIMEOUT_S) as response:
                return json.loads(response.read() or "{}")
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"{method} {path}: {error.code} {error.read().decode()}") from None

    def get_switches(self):
        return self.call_api("GET", "switches")["switches"]

    def kill_switch(self, name):
        """Kills the switch `name` of this cluster and returns its command line."""
        if process := self.restarted_switches.pop(name, None):
            process.kill()
            process.wait()
            return process.args[process.args.index("--") + 1:]
        process_id, arguments = self.find_process(name)
        with open(os.pidfd_open(process_id), "rb") as process:
            os.kill(process_id, signal.SIGKILL)
            # Its addresses are in use until it has exited.
            assert select.select([process], [], [], TIMEOUT_S)[0], f"{name} did not exit"
        return arguments

    def find_process(self, name):
        """Returns the process ID and the command line of the lab's daemon `name`."""
        for path in pathlib.Path(f"/proc/{self.lab.pid}/task").glob("*/children"):
            for process_id in path.read_text().split():
                arguments = pathlib.Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[:-1]
                if arguments[1:3] == ["--name", name]:
                    return int(process_id), arguments
        raise RuntimeError(f"the lab has no process named {name}")

    def launch_switch(self, name, arguments):
        self.restarted_switches[name] = start_child(arguments)

    def start_switch(self, name, arguments):
        self.launch_switch(name, arguments)
        wait_until(lambda: all(switch["connected"] for switch in self.get_switches()),
                   f"{name} connected")

    def stop_processes(self):
        for process in [*self.restarted_switches.values(), self.lab]:
            process.send_signal(signal.SIGINT)
            process.communicate()


def start_child(arguments, **options):
    """Starts a process that ends when this one does."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "TERM", "--", *arguments], **options)
