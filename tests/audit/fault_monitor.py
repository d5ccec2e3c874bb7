"""Logs the faults that a machine really suffers, whatever injected them.

The monitor runs beside the machine's programs, so it is killed, paused and cut off with them.
"""
import select
import socket
import struct
import subprocess
import time
from pathlib import Path

from layout import Layout
from records import JsonLog

TICK_S = 0.005
# A shorter stall is ordinary scheduling delay.
MIN_PAUSE_S = 0.03
HEARTBEAT_INTERVAL_S = 0.05
MIN_SILENCE_S = 0.3


def monitor_faults(layout: Layout, name: str, log_directory: Path, note: str,
                   program: subprocess.Popen | None, start_time: float) -> None:
    """Never returns. `log_directory` must keep unsynchronized writes across a crash.

    `start_time` ends the previous crash, and must precede every connection to `program`.
    """
    log = JsonLog(log_directory / f"{name}.faults.jsonl")
    tick_path = log_directory / f"{name}.tick"
    addresses = {machine.name: (socket.gethostbyname(machine.address), machine.ports["monitor"])
                 for machine in layout.machines.values()}
    heartbeats = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    heartbeats.bind(addresses.pop(name))
    # The time of the last tick, then that of each peer's last heartbeat or 0. A silence is logged
    # when it ends, so its start must outlast a crash.
    tick_format = struct.Struct(f"{1 + len(addresses)}d")
    heard_at = dict.fromkeys(addresses, 0.0)
    if tick_path.exists():
        crashed_at, *heartbeat_times = tick_format.unpack(tick_path.read_bytes())
        heard_at.update(zip(addresses, heartbeat_times))
        log.append(kind="crash", machine=name, start=crashed_at, end=start_time, note=note)
    tick_file = tick_path.open("wb", buffering=0)
    previous_tick, next_heartbeat = time.time(), 0.0
    while True:
        now = time.time()
        tick_file.seek(0)
        tick_file.write(tick_format.pack(now, *heard_at.values()))
        if now - previous_tick > MIN_PAUSE_S:
            log.append(kind="pause", machine=name, start=previous_tick, end=now)
        previous_tick = now
        if program and program.poll() is not None:
            log.append(kind="exit", machine=name, start=now, end=now,
                       note=f"status {program.returncode}")
            program = None
        if now >= next_heartbeat:
            next_heartbeat = now + HEARTBEAT_INTERVAL_S
            for address in addresses.values():
                try:
                    heartbeats.sendto(name.encode(), socket.MSG_DONTWAIT, address)
                except OSError:
                    pass  # The peer logs the silence.
        if select.select([heartbeats], [], [], TICK_S)[0]:
            peer = heartbeats.recv(64).decode()
            if heard_at[peer] and now - heard_at[peer] > MIN_SILENCE_S:
                log.append(kind="silence", machine=name, peer=peer, start=heard_at[peer], end=now)
            heard_at[peer] = now
