"""Floating addresses of a gateway whose worker threads are not scheduled."""

import contextlib
import ctypes
import os
import pathlib

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests

LIBC = ctypes.CDLL(None, use_errno=True)
PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
CONDITION_WAIT_FUTEX_OPERATION = "0x189"
# AF_NETLINK, and SOCK_RAW with SOCK_CLOEXEC.
NETLINK_SOCKET_ARGUMENTS = ["0x10", "0x80003"]
FLOATING_ADDRESS = "172.16.0.100"


def call_ptrace(request, thread_id):
    if LIBC.ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} for thread {thread_id}")


def stop_thread_if_idle(task_directory):
    thread_id = int(task_directory.name)
    call_ptrace(PTRACE_SEIZE, thread_id)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    # An idle worker waits for a condition variable, and holds no mutex.
    if (task_directory / "syscall").read_text().split()[2] == CONDITION_WAIT_FUTEX_OPERATION:
        return True
    call_ptrace(PTRACE_DETACH, thread_id)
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
            call_ptrace(PTRACE_DETACH, int(task.name))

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
            while (task / "syscall").read_text().split()[1:3] != NETLINK_SOCKET_ARGUMENTS:
                call_ptrace(PTRACE_SYSCALL, int(task.name))
                os.waitpid(int(task.name), WAIT_FOR_THREADS)
            lab.wait_until(lambda: not self.has_address("gw1", FLOATING_ADDRESS), "GW-37")


if __name__ == "__main__":
    run_tests()
