"""The fixture and the entry point of the namespace tests: PROGRAM BINARY_DIRECTORY [TEST...]."""

import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

import namespace_lab as lab

CURL = "curl --silent --show-error --fail --globoff --noproxy * --max-time 600"
FIREWALL = {"firewall": {"rules": [{"action": "allow", "from": "inside"}]}}
NAT = {"nat": {"pool": ["192.0.2.65"]}}


class NamespaceTest(unittest.TestCase):
    host_class = lab.Host
    # Overrides fields of the lab's topology.
    topology = {}

    @classmethod
    def setUpClass(cls):
        cls.directory = pathlib.Path(tempfile.mkdtemp(dir=cls.root_directory))
        # The kernel queues packets per CPU, and could reorder a flow that two CPUs handle. The
        # gateways and the hosts therefore share one, and any reordering is the fabric's.
        cpus = sorted(os.sched_getaffinity(0))
        cpu_index = os.urandom(1)[0] % len(cpus)
        cls.host_cpus = [cpus[cpu_index]]
        cls.cluster = lab.Cluster(
            pathlib.Path(sys.argv[1]).resolve(), cls.directory, {"poll_us": 0},
            {"poll_us": 0, "cpus": str(cpu_index)}, **cls.topology)
        cls.addClassCleanup(lab.run_command,
                            [str(cls.cluster.binary_directory / "zinnia-lab"), "down"])

    def create_path(self, name, kind, functions, has_offloads=True):
        """Returns a client, a server with an HTTP server, and their slice."""
        client, server = (self.host_class(kind, self.host_cpus) for _ in range(2))
        spec = lab.create_path(self.cluster, name, client, server, functions, has_offloads)
        self.start_process(server, f"{name}-http", sys.executable,
                           str(pathlib.Path(__file__).with_name("http_server.py")),
                           str(self.directory))
        server.wait_for_listener(80)
        return client, server, spec

    def start_process(self, host, log_name, command, *arguments):
        process = host.start_process(self.directory / f"{log_name}.log", command, *arguments)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process


def run_tests():
    lab.enter_sandbox()
    NamespaceTest.root_directory = tempfile.mkdtemp(prefix="zinnia-namespaces-")
    program = unittest.main(argv=sys.argv[:1] + sys.argv[2:], exit=False, verbosity=2)
    if not program.result.wasSuccessful():
        subprocess.run([pathlib.Path(__file__).resolve().parents[1] / "print_logs.sh",
                        NamespaceTest.root_directory], check=True)
        sys.exit(f"Logs and captures are kept in {NamespaceTest.root_directory}")
    shutil.rmtree(NamespaceTest.root_directory)
