"""Samples a host's CPU and network counters during a run of separate_machines.py."""

import json
import os
import pathlib
import time
from typing import Any, NoReturn

SAMPLE_INTERVAL_S = 1
CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES_BY_PROGRAM = {"zinnia-switch": "switch", "zinnia-controller": "controller",
                    "zinnia-lab": "generator", "etcd": "etcd"}

# Every figure is cumulative, and every time is in seconds.
Sample = dict[str, Any]


def read_process(process_directory: pathlib.Path, role: str) -> dict[str, Any]:
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    threads = [(task / "schedstat").read_text().split()
               for task in (process_directory / "task").iterdir()]
    return {"role": role, "user": int(fields[11]) / CLOCK_TICKS_PER_S,
            "system": int(fields[12]) / CLOCK_TICKS_PER_S,
            "waiting": sum(int(thread[1]) for thread in threads) / 1e9,
            "busiest_thread": max((int(thread[0]) for thread in threads), default=0) / 1e9}


def take_sample(host_directory: pathlib.Path) -> Sample:
    """Includes the processes that have a path below `host_directory` in their arguments."""
    processes = {}
    for process_directory in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            command = (process_directory / "cmdline").read_text(errors="replace")
            role = ROLES_BY_PROGRAM.get(pathlib.Path(command.partition("\0")[0]).name)
            if role and f"{host_directory}/" in command:
                processes[process_directory.name] = read_process(process_directory, role)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process or one of its threads has ended.
    ticks = pathlib.Path("/proc/stat").read_text().split()[1:]
    devices = [line.replace(":", " ").split()
               for line in pathlib.Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {"time": time.time(), "processes": processes,
            "sent_bytes": sum(int(row[9]) for row in devices if row[0] != "lo"),
            **{name: int(value) / CLOCK_TICKS_PER_S for name, value in zip(CPU_FIELDS, ticks)}}


def write_samples(host_directory: pathlib.Path) -> NoReturn:
    with (host_directory / "samples.jsonl").open("w") as output:
        while True:
            print(json.dumps(take_sample(host_directory)), file=output, flush=True)
            time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)


def parse_samples(text: str) -> list[Sample]:
    """Ignores a last line that is still being written."""
    return [json.loads(line) for line in text.split("\n")[:-1]]
