"""Stops single threads of a daemon with ptrace."""

import ctypes
import os
import pathlib
import platform
import re
import socket
import struct
import time

import namespace_lab as lab

LIBC = ctypes.CDLL(None, use_errno=True)
PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
SENDMSG_NUMBERS = {"x86_64": "46", "aarch64": "211"}
VXLAN_PORT = 4789


def call_ptrace(request, thread_id):
    if LIBC.ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} for thread {thread_id}")


def stop_thread(task_directory):
    call_ptrace(PTRACE_SEIZE, int(task_directory.name))
    call_ptrace(PTRACE_INTERRUPT, int(task_directory.name))
    os.waitpid(int(task_directory.name), WAIT_FOR_THREADS)


def resume_thread(task_directory):
    call_ptrace(PTRACE_DETACH, int(task_directory.name))


def run_to_system_call(task_directory):
    """Stops at the next entry or exit, and returns the call's number and arguments."""
    call_ptrace(PTRACE_SYSCALL, int(task_directory.name))
    os.waitpid(int(task_directory.name), WAIT_FOR_THREADS)
    return (task_directory / "syscall").read_text().split()


def find_packet_thread(process_id):
    """Under traffic, no other thread of a switch wakes as often."""
    return max(pathlib.Path(f"/proc/{process_id}/task").iterdir(), key=lambda task: int(
        re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", (task / "status").read_text())[1]))


def stop_before_vxlan_send(task_directory):
    """Leaves the thread at the entry of a sendmsg() call, after its last clock check."""
    expected = struct.pack("H", socket.AF_INET) + struct.pack("!H", VXLAN_PORT)
    deadline = time.monotonic() + lab.TIMEOUT_S
    stop_thread(task_directory)
    with open(task_directory / "mem", "rb") as memory:
        while time.monotonic() < deadline:
            number, *arguments = run_to_system_call(task_directory)
            if number == SENDMSG_NUMBERS[platform.machine()]:
                (name,) = struct.unpack("P", os.pread(memory.fileno(), 8, int(arguments[1], 16)))
                if name != 0 and os.pread(memory.fileno(), len(expected), name) == expected:
                    return
    raise TimeoutError(f"{task_directory} has sent nothing to port {VXLAN_PORT}")
