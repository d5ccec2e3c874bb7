"""Floating addresses of a gateway whose threads are not scheduled."""

import contextlib
import pathlib

import namespace_lab as lab
import tenant_path_test
import thread_tracing
from namespace_test_base import run_tests
from tenant_traffic import TenantTraffic

CONDITION_WAIT_FUTEX_OPERATION = "0x189"
# AF_NETLINK, and SOCK_RAW with SOCK_CLOEXEC.
NETLINK_SOCKET_ARGUMENTS = ["0x10", "0x80003"]
FLOATING_ADDRESS = "172.16.0.100"


def stop_thread_if_idle(task_directory):
    thread_tracing.stop_thread(task_directory)
    # An idle worker waits for a condition variable, and holds no mutex.
    if (task_directory / "syscall").read_text().split()[2] == CONDITION_WAIT_FUTEX_OPERATION:
        return True
    thread_tracing.resume_thread(task_directory)
    return False


class StalledThreadTest(tenant_path_test.TenantPathBase):
    def setUp(self):
        super().setUp()
        self.create_slice(self.floating_port)
        self.wait_for_owners(["gw1"])

    def wait_for_owners(self, expected):
        lab.wait_until(lambda: expected == [name for name in self.gateways
                                            if self.has_address(name, FLOATING_ADDRESS)],
                       f"floating address at {expected}")

    @contextlib.contextmanager
    def stop_thread(self, gateway_name, thread_name):
        tasks = pathlib.Path(f"/proc/{self.processes[gateway_name].pid}/task")
        (task,) = [path for path in tasks.iterdir()
                   if (path / "comm").read_text().strip() == thread_name]
        lab.wait_until(lambda: stop_thread_if_idle(task), f"idle {thread_name} thread")
        try:
            yield task
        finally:
            thread_tracing.resume_thread(task)

    def test_a_move_completes_without_the_address_threads(self):
        with self.stop_thread("gw1", "address"), self.stop_thread("gw2", "address"):
            self.move_lan()
            self.wait_for_owners(["gw2"])

    def test_a_move_completes_without_both_worker_threads(self):
        with self.stop_thread("gw1", "address"), self.stop_thread("gw1", "probe"):
            self.gateways["gw1"].configure_network(
                f"address flush dev underlay to {FLOATING_ADDRESS}")
            self.wait_for_owners(["gw1"])
            self.move_lan()
            self.wait_for_owners(["gw2"])

    def test_known_bug_gw_37_the_address_expires_while_a_thread_stalls_inside_a_renewal(self):
        with self.stop_thread("gw1", "probe"), self.stop_thread("gw1", "address") as task:
            while thread_tracing.run_to_system_call(task)[1:3] != NETLINK_SOCKET_ARGUMENTS:
                pass
            lab.wait_until(lambda: not self.has_address("gw1", FLOATING_ADDRESS), "GW-37")


class StalledSendTest(tenant_path_test.TenantPathBase):
    def test_a_gateway_that_pauses_at_the_entry_of_a_send_sends_nothing_after_the_takeover(self):
        self.create_slice({**self.floating_port, "gateway": "gw2"}, function={"meter": {}},
                          standbys=["gw1"])
        traffic = TenantTraffic(self, FLOATING_ADDRESS)
        received = traffic.received["egress"]

        def wait_for_frames(frame_count):
            expected_count = len(received) + frame_count
            lab.wait_until(lambda: len(received) >= expected_count, "egress frames")

        with traffic.send_frames("egress"):
            wait_for_frames(100)
            task = thread_tracing.find_packet_thread(self.processes["gw2"].pid)
            thread_tracing.stop_before_vxlan_send(task)
            wait_for_frames(10)
            thread_tracing.resume_thread(task)
            self.wait_for_standbys(["gw2"])
            wait_for_frames(10)
        self.assertEqual(received, sorted(set(received)))


if __name__ == "__main__":
    run_tests()
