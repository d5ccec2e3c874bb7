"""Gateways in namespaces of their own, which share floating addresses for VXLAN hosts."""

import concurrent.futures
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

import namespace_lab as lab
from real_traffic_test import MOVE_COUNT, CaptureTest, Tenant

FABRIC_ADDRESS = "172.30.0.1"


class Cluster(lab.Cluster):
    """The CLI for the daemons that FloatingTest starts."""

    def __init__(self, binary_directory):
        self.binary_directory = binary_directory

    def run_cli(self, *arguments, input_text=""):
        return super().run_cli("--insecure", "--endpoints", "127.0.0.1:7480", *arguments,
                               input_text=input_text)

    def apply_slice(self, spec):
        for attachment in spec["attachments"]:
            attachment["gateways"] = sorted(["gw1", "gw2"], key=attachment.pop("gateway").__ne__)
        super().apply_slice(spec)

    def count_connected_switches(self):
        try:
            return sum(view["connected"] for view in self.run_cli("get", "switches")["switches"])
        except RuntimeError:
            return 0


class FloatingTest(CaptureTest):
    """A subclass provides the underlay, with these attributes and connect_underlay()."""

    floating_interface = floating_subnet = ""
    gateway_names = ("gw1", "gw2")

    def get_underlay_address(self, host):
        raise NotImplementedError

    def connect_underlay(self, host):
        """Gives `host` the device `underlay`."""
        raise NotImplementedError

    @classmethod
    def setUpClass(cls):
        cls.directory = pathlib.Path(tempfile.mkdtemp(dir=cls.root_directory))
        # As in NamespaceTest, one CPU keeps the kernel from reordering packets.
        cpus = sorted(os.sched_getaffinity(0))
        cls.host_cpus = [cpus[os.urandom(1)[0] % len(cpus)]]
        cls.cluster = Cluster(pathlib.Path(sys.argv[1]).resolve())
        os.environ.update(XDG_CONFIG_HOME=str(cls.directory))

    def setUp(self):
        test = self

        class VxlanHost(lab.Host):
            def get_attachment_kind(self, gateway_index):
                return {"vxlan": {"vni": self.index, "remote": test.get_underlay_address(self),
                                  "listen": test.get_floating_address(gateway_index),
                                  "floating_interface": test.floating_interface}}

            def connect_device(self, gateway_index, has_offloads=True):
                test.connect_underlay(self)
                self.configure_network(
                    f"link add eth0 up type vxlan id {self.index} dstport 4789 dev underlay "
                    f"remote {test.get_floating_address(gateway_index)}")

        self.host_class = VxlanHost
        self.gateways = {name: lab.Host("gateway", self.host_cpus) for name in self.gateway_names}
        self.processes = {}

    def get_floating_address(self, attachment_number):
        return f"{self.floating_subnet}.{100 + attachment_number}"

    def start_daemon(self, program, name, options, prefix=()):
        self.start_command(name, [*prefix, self.cluster.binary_directory / program, "--name", name,
                                  "--insecure", *options.split()])

    def restart_daemon(self, name):
        self.processes[name].kill()
        self.processes[name].wait()
        self.start_command(name, self.processes[name].args)

    def start_command(self, name, arguments):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log)
        self.addCleanup(self.processes[name].wait)
        self.addCleanup(self.processes[name].kill)

    def start_cluster(self):
        lab.run_command(["ip", "-batch", "-"], f"""
            link add fabric address 02:00:00:00:30:01 up type bridge
            address add {FABRIC_ADDRESS}/24 dev fabric""")
        self.start_daemon("zinnia-controller", "c1",
                          f"--data-directory {self.directory}/c1 --cluster c1=127.0.0.1:7483 "
                          f"--switch-listen {FABRIC_ADDRESS}:7481")
        options = f"--site core --controllers {FABRIC_ADDRESS}:7481 --poll-us 0"
        for number in (1, 2, 3):
            self.start_daemon("zinnia-switch", f"s{number}", f"{options} --machine host{number} "
                              f"--listen {FABRIC_ADDRESS}:740{number}")
        for name, host in self.gateways.items():
            address = f"172.30.0.{10 + host.index}"
            lab.run_command(f"ip link add fabric{host.index} master fabric up type veth "
                            f"peer name fabric netns {host.name}".split())
            host.configure_network(f"address add {address}/24 dev fabric\nlink set fabric up")
            self.start_daemon("zinnia-switch", name,
                              f"{options} --gateway --machine {name} --listen {address}:7400",
                              host.prefix)
        lab.wait_until(lambda: self.cluster.count_connected_switches() == 3 + len(self.gateways),
                       "connected switches")

    def get_attachment(self, tenant, name):
        views = self.cluster.run_cli("get", "slice", tenant.name)["attachments"]
        return next(view for view in views if view["name"] == name)

    def move_repeatedly(self, tenant, name):
        """Opens a new connection after each move."""
        for _ in range(MOVE_COUNT // 2):
            (target,) = self.get_attachment(tenant, name)["standbys"]
            self.cluster.run_cli("move", f"{tenant.name}/{name}", "--to", target)
            self.assertEqual(self.get_attachment(tenant, name)["gateway"], target)
            tenant.check_new_connection()

    def has_address(self, gateway_name, address):
        return f"{address}/32" in self.gateways[gateway_name].run_command("ip address")

    def check_moves_and_takeovers(self):
        tenant = Tenant(self, "vxlan", 4)
        lab.wait_until(lambda: all(self.get_attachment(tenant, name)["standbys"]
                                   for name in ("lan", "wan")), "standbys")
        # Waits for the underlay's routes, and resolves the servers' addresses.
        for server in ("192.0.2.11", "192.0.2.12"):
            tenant.client.run_command("sh -c", f"until ping -c 1 -W 1 {server}; do :; done")
        start_time = time.time()
        tenant.start_traffic()
        flows = tenant.wait_for_traffic()
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda name: self.move_repeatedly(tenant, name), ("lan", "wan")))
        for name in ("gw1", "gw2") * 5:
            lab.restart_gateway(self.processes[name].pid, self.directory / f"{name}.log")
        moves_end_time = time.time()
        self.assertEqual(tenant.wait_for_traffic(), flows)

        self.assertTrue(self.has_address("gw1", self.get_floating_address(1)))
        self.processes["gw1"].send_signal(signal.SIGSTOP)
        lab.wait_until(lambda: not self.has_address("gw1", self.get_floating_address(1)),
                       "expiry of the paused gateway's address")
        self.assertEqual(tenant.wait_for_traffic(), flows)
        self.processes["gw1"].send_signal(signal.SIGCONT)
        lab.wait_until(lambda: self.get_attachment(tenant, "lan")["standbys"] == ["gw1"], "standby")
        self.processes["gw2"].kill()
        self.assertEqual(tenant.wait_for_traffic(), flows)

        (self.directory / "stop").touch()
        for host_capture in tenant.captures:
            for packets in host_capture.read_packets():
                packets[:] = [packet for packet in packets if packet.time > start_time]
        self.check_tenant(tenant, moves_end_time)
        datagrams = [packet.fields for packet in tenant.captures[1].received
                     if packet.flow[0] == "udp" and packet.time > moves_end_time]
        # Each starts with its send time and its number.
        self.assertTrue(datagrams)
        self.assertEqual(datagrams, sorted(set(datagrams)))
