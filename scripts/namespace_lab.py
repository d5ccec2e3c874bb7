"""Linux hosts in network namespaces, attached to a real cluster. Shared by tests and benchmarks.

enter_sandbox() moves the program into private network, mount and PID namespaces. Nothing can leave
them, names cannot collide, and the kernel removes every process and device when the program ends.
"""

import json
import os
import pathlib
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any

TIMEOUT_S = 120
Spec = dict[str, Any]


def enter_sandbox() -> None:
    """Restarts the program as process 1 of new namespaces, unless that has happened."""
    if os.environ.get("ZINNIA_SANDBOX") != "1" or os.getpid() != 1:
        # As root of a user namespace, tcpdump would fail to change its groups.
        user_options = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
        os.environ.update(ZINNIA_SANDBOX="1", PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
        os.execvp("unshare", ["unshare", *user_options, "--net", "--pid", "--mount-proc",
                              "--kill-child", sys.executable, "-B", *sys.argv])
    # `ip netns` keeps its names under /run.
    run_command(["mount", "-n", "-t", "tmpfs", "tmpfs", "/run"])
    run_command("ip link set lo up".split())


def run_command(arguments: Sequence[str], input_text: str = "") -> str:
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True,
                            timeout=TIMEOUT_S, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(arguments)} exited with {result.returncode}: "
                           f"{result.stderr}{result.stdout}")
    return result.stdout


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_S} s")
        time.sleep(0.02)


def restart_gateway(process_id: int, log_path: pathlib.Path) -> None:
    """Restarts a gateway in place, and waits for the result in its log."""
    message = "restarted in place"
    former_count = log_path.read_text().count(message)
    os.kill(process_id, signal.SIGUSR2)
    wait_until(lambda: log_path.read_text().count(message) > former_count, "restart in place")


def steer_received_packets(namespace: str, device: str, *cpus: int) -> None:
    """Makes `cpus` process what `device` receives, instead of the CPU that sent it."""
    bits = sum(1 << cpu for cpu in set(cpus))
    # The mask is written in groups of 32 bits.
    mask = ",".join(f"{bits >> shift & 0xffffffff:x}" for shift in range(max(cpus) & -32, -1, -32))
    run_command(["ip", "netns", "exec", namespace, "tee",
                 f"/sys/class/net/{device}/queues/rx-0/rps_cpus"], mask)


class Cluster:
    """A controller, switches s1 to s5, and gateways gw1 and gw2."""

    def __init__(self, binary_directory: pathlib.Path, directory: pathlib.Path,
                 switch_settings: Spec, gateway_settings: Spec, **topology: Any) -> None:
        self.binary_directory = binary_directory
        machines = [
            {"name": "host", "count": 5, "switches": [{"name": "s", **switch_settings}]},
            {"name": "edge", "count": 2,
             "switches": [{"name": "gw", "gateway": True, **gateway_settings}]}]
        scenario_path = directory / "scenario.json"
        scenario_path.write_text(json.dumps({"topology": {
            "controllers": {"count": 1}, "sites": [{"name": "core", "machines": machines}],
            **topology}}))
        os.environ.update(XDG_CONFIG_HOME=str(directory), TMPDIR=str(directory))
        os.environ.pop("ZINNIA_ENDPOINTS", None)
        os.environ.pop("ZINNIA_CONFIG", None)
        os.environ.pop("ZINNIA_TLS_DIRECTORY", None)
        run_command([str(binary_directory / "zinnia-lab"), "up", str(scenario_path)])

    def run_cli(self, *arguments: str, input_text: str = "") -> Any:
        return json.loads(run_command(
            [str(self.binary_directory / "zinnia"), "-o", "json", *arguments], input_text))

    def apply_slice(self, spec: Spec) -> None:
        self.run_cli("apply", "--wait", "-f", "-", input_text=json.dumps(spec))

    def find_switch_pid(self, name: str) -> int:
        """/proc lists only the sandbox's processes."""
        for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
            try:
                words = path.read_text().replace("=", "\0").split("\0")
            except OSError:
                continue
            if words[0].endswith("zinnia-switch") and words[words.index("--name") + 1] == name:
                return int(path.parent.name)
        raise LookupError(f"switch {name} is not running")

    def kill_switch(self, name: str) -> None:
        os.kill(self.find_switch_pid(name), signal.SIGKILL)


class Host:
    """A network namespace whose device `eth0` is the tenant's end of a TAP or VXLAN attachment."""

    count = 0

    def __init__(self, kind: str, cpus: Sequence[int]) -> None:
        Host.count += 1
        self.index = Host.count
        self.name = f"host{self.index}"
        self.kind = kind
        self.prefix = ["ip", "netns", "exec", self.name, "taskset", "-c", ",".join(map(str, cpus))]
        run_command(["ip", "netns", "add", self.name])
        self.configure_network("link set lo up")

    def get_attachment_kind(self, gateway_index: int) -> Spec:
        """All VXLAN attachments of one gateway share a socket."""
        if self.kind == "tap":
            return {"tap": {"name": f"tap{self.index}"}}
        return {"vxlan": {"vni": self.index, "remote": f"172.16.{self.index}.2",
                          "listen": f"172.31.0.{gateway_index}"}}

    def connect_device(self, gateway_index: int, has_offloads: bool = True) -> None:
        """Call this once the attachment is ready."""
        if self.kind == "tap":
            run_command(f"ip link set tap{self.index} netns {self.name} name eth0".split())
            devices = ["eth0"]
        else:
            subnet = f"172.16.{self.index}"
            run_command(["ip", "-batch", "-"], f"""
                link add veth{self.index} up type veth peer name underlay netns {self.name}
                address add {subnet}.1/24 dev veth{self.index}""")
            self.configure_network(f"""
                address add {subnet}.2/24 dev underlay
                link set underlay up
                route add 172.31.0.0/24 via {subnet}.1
                link add eth0 type vxlan id {self.index} remote 172.31.0.{gateway_index} \
                    dstport 4789 dev underlay""")
            devices = ["eth0", "underlay"]
        for device in [] if has_offloads else devices:
            self.run_command(f"ethtool -K {device} tx off tso off gso off gro off")
        self.configure_network("link set eth0 up")

    def configure_network(self, commands: str) -> None:
        run_command(["ip", "-netns", self.name, "-batch", "-"], commands)

    def run_command(self, command: str, *arguments: str) -> str:
        """Runs the words of `command`, followed by `arguments`."""
        return run_command([*self.prefix, *command.split(), *arguments])

    def start_process(self, output_path: pathlib.Path, command: str,
                      *arguments: str) -> subprocess.Popen[bytes]:
        with output_path.open("wb") as output:
            return subprocess.Popen([*self.prefix, *command.split(), *arguments],
                                    stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def read_received_count(self) -> int:
        return int(self.run_command("cat /sys/class/net/eth0/statistics/rx_packets"))

    def wait_for_listener(self, port: int) -> None:
        wait_until(lambda: run_command(f"ss -N {self.name} -Hltun sport = {port}".split()),
                   f"listener on {port}")


def create_path(cluster: Cluster, name: str, client: Host, server: Host, functions: list[Spec],
                has_offloads: bool = True, **settings: Any) -> Spec:
    """Joins `client` and `server` with a slice of routed attachments, and returns the slice.

    The client is 10.0.0.2 and fd00:1::2. The server is 192.0.2.11 and .12, and fd00:2::11 and ::12.
    The gateway on its side has the MAC address 02:00:00:00:00:02 and answers for 192.0.2.64/30.
    """
    run_command(["ip", "-batch", "-"], """
        address replace 172.31.0.1/32 dev lo
        address replace 172.31.0.2/32 dev lo""")
    spec = {
        "name": name,
        "attachments": [
            {"name": "lan", "gateway": "gw1", "addresses": ["10.0.0.1/24", "fd00:1::1/64"],
             "mac_address": "02:00:00:00:00:01", **client.get_attachment_kind(1)},
            {"name": "wan", "gateway": "gw2", "addresses": ["192.0.2.1/24", "fd00:2::1/64"],
             "mac_address": "02:00:00:00:00:02", "proxy_prefixes": ["192.0.2.64/30"],
             **server.get_attachment_kind(2)}],
        "vswitches": [{"name": "edge", "initial_switch": "s1", "initial_backups": ["s2", "s3"],
                       "functions": functions}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}],
        **settings}
    cluster.apply_slice(spec)
    client.connect_device(1, has_offloads)
    server.connect_device(2, has_offloads)
    client.configure_network("""
        address add 10.0.0.2/24 dev eth0
        address add fd00:1::2/64 dev eth0 nodad
        route add default via 10.0.0.1
        route add default via fd00:1::1""")
    server.configure_network("""
        address add 192.0.2.11/24 dev eth0
        address add 192.0.2.12/24 dev eth0
        address add fd00:2::11/64 dev eth0 nodad
        address add fd00:2::12/64 dev eth0 nodad
        route add default via 192.0.2.1
        route add default via fd00:2::1""")
    return spec
