"""Prints the seeded faults of the full audit, with times in seconds from the first."""
import argparse
import itertools
import random
from dataclasses import replace
from pathlib import Path

from injections import Injection
from layout import Layout, load_layout

# Longer than the checker's delay limit, so that traffic must fail over and cannot just wait.
LONG_FAULT_S = 3
GAP_S = 1
# After a crash, protection must return within this time.
CRASH_GAP_S = 5
ISOLATION_S = 20
# How long a fault that is aimed at a handoff waits for an armed move.
TRIGGER_TIMEOUT_S = 1
# The same if the injector first requests the move.
REQUESTED_TRIGGER_TIMEOUT_S = 2
# From the read of an armed move to the fault: up to four round trips between east and west.
HANDOFF_OFFSETS_S = [0, 0.005, 0.01, 0.02, 0.04]
# From a first fault to the second: the copy and the handoff of a repair, which starts after 0.3 s.
REPAIR_OFFSETS_S = [0.33, 0.4, 0.5, 0.6]
# From a first fault to the second: the failure timeout, then up to five round trips of an election.
ELECTION_OFFSETS_S = [0.011, 0.013, 0.015, 0.018, 0.021, 0.025, 0.03, 0.04, 0.06]
IMPAIRMENTS = ["loss 20%", "loss 80%", "delay 100ms 20ms", "rate 20mbit",
               "reorder 25% duplicate 10%"]

Episode = list[Injection]


def get_trigger_timeout(fault: Injection) -> float:
    if not fault.trigger:
        return 0
    return TRIGGER_TIMEOUT_S if fault.trigger_offset_s is None else REQUESTED_TRIGGER_TIMEOUT_S


class ScheduleBuilder:
    def __init__(self, layout: Layout, seed: int):
        self._layout = layout
        self._random = random.Random(seed)

    def _list_names(self, role: str = "", site: str = "") -> list[str]:
        return [name for name, machine in self._layout.machines.items()
                if role in ("", machine.role) and site in ("", machine.site)]

    def _draw_host_fault(self, kind: str, duration_s: float, **fields) -> Injection:
        return Injection(kind, [self._random.choice(self._list_names("host"))], 0, duration_s,
                         **fields)

    def _draw_neighbor(self, fault: Injection) -> list[str]:
        hosts = self._list_names("host", self._layout.machines[fault.machines[0]].site)
        return [self._random.choice([name for name in hosts if name not in fault.machines])]

    def _draw_double_fault(self, first_kind: str, second_kind: str) -> Episode:
        first = self._draw_host_fault(first_kind, 1)
        offset_s = self._random.choice(ELECTION_OFFSETS_S)
        return [first, Injection(second_kind, self._draw_neighbor(first), offset_s,
                                 offset_s + self._random.choice([0.6, 1.5]))]

    def _draw_episodes_without_host_crash(self) -> list[Episode]:
        draw = self._draw_host_fault
        partial = draw("partition", LONG_FAULT_S)
        gateways = sorted({name for tenant in self._layout.tenants if tenant.kind == "stream"
                           for name in tenant.list_all_gateways()})
        faults = [
            draw("pause", 0.1), draw("pause", LONG_FAULT_S),
            *(draw("partition", LONG_FAULT_S, direction=direction)
              for direction in ("both", "outgoing", "incoming")),
            replace(partial, peers=self._draw_neighbor(partial)),
            *(draw("partition", LONG_FAULT_S, peers=self._list_names(role))
              for role in ("gateway", "controller")),
            *(draw("impairment", LONG_FAULT_S, argument=netem) for netem in IMPAIRMENTS),
            *(draw("pause", 0.6, trigger=role) for role in ("source", "target", "backups")),
            *(draw("partition", 0.6, direction="outgoing", trigger=role)
              for role in ("source", "target")),
            *(Injection(kind, [self._random.choice(gateways)], 0, 1)
              for kind in ("crash", "pause", "partition")),
            Injection("partition", self._list_names(site="west"), 0, 1.5),
            Injection("partition", self._random.sample(self._list_names("controller"), 2), 0, 4,
                      peers=self._list_names("controller"))]
        return [[fault] for fault in faults] + [
            self._draw_double_fault(first, second)
            for first in ("pause", "partition") for second in ("pause", "partition")]

    def _draw_episodes_with_host_crash(self) -> list[Episode]:
        return [[self._draw_host_fault("crash", LONG_FAULT_S)],
                *([self._draw_host_fault("crash", 0.5, trigger=role)]
                  for role in ("source", "target")),
                self._draw_double_fault("crash", "pause"),
                self._draw_double_fault("crash", "partition"),
                self._draw_double_fault("pause", "crash")]

    def draw_round(self) -> list[Episode]:
        first_half = self._draw_episodes_without_host_crash()
        second_half = self._draw_episodes_with_host_crash()
        self._random.shuffle(first_half)
        self._random.shuffle(second_half)
        controllers = self._random.sample(self._list_names("controller"), 4)
        return [
            [Injection("crash", [name], 0, 0.5, argument=disk)
             for name, disk in zip(controllers, ["current", "current", "old", "empty"])],
            *first_half,
            [Injection("crash", controllers[:1], 0, 0.5, argument="corrupt")],
            *second_half,
            [Injection("partition", self._list_names(site="edge"), 0, ISOLATION_S),
             Injection("crash", [self._random.choice(self._list_names("host", "edge"))], 8, 12)]]

    def draw_final_episodes(self) -> list[Episode]:
        """A slow host, and faults at each offset into a handoff and into a repair."""
        draw = self._draw_host_fault
        episodes = [[draw("throttle", LONG_FAULT_S)]]
        for offset_s, role in itertools.product(HANDOFF_OFFSETS_S, ("source", "target")):
            episodes.append([draw(self._random.choice(["pause", "partition"]), 0.6, trigger=role,
                                  trigger_offset_s=offset_s)])
        for offset_s in REPAIR_OFFSETS_S:
            first = draw("partition", 1.5)
            episodes.append(
                [first, Injection("pause", self._draw_neighbor(first), offset_s, offset_s + 0.6)])
        return episodes + [[draw("crash", 0.5, trigger=role, trigger_offset_s=0)]
                           for role in ("source", "target")]

    def list_disk_limits(self, start: float, duration_s: float) -> list[Injection]:
        """One controller's disk is slow, and later every controller's, beside the other faults."""
        controllers = self._list_names("controller")
        return [Injection("impairment", names, start + first * duration_s,
                          start + last * duration_s, argument=limit)
                for names, first, last, limit in [(controllers[:1], 0.1, 0.22, "disk 20iops"),
                                                  (controllers, 0.68, 0.72, "disk 100iops")]]


def build_schedule(layout: Layout, seed: int, round_count: int, start: float) -> list[Injection]:
    builder, schedule, first_start = ScheduleBuilder(layout, seed), [], start
    episodes = [episode for _ in range(round_count) for episode in builder.draw_round()]
    for episode in episodes + builder.draw_final_episodes():
        schedule += [replace(fault, start=start + fault.start, end=start + fault.end)
                     for fault in episode]
        start += max(fault.end + get_trigger_timeout(fault) for fault in episode)
        start += CRASH_GAP_S if any(
            fault.kind == "crash" and layout.machines[fault.machines[0]].role == "host"
            for fault in episode) else GAP_S
    schedule += builder.list_disk_limits(first_start, start - first_start)
    return sorted(schedule, key=lambda fault: fault.start)


def add_schedule_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rounds", type=int, default=3, help="each takes about 160 s")
    parser.add_argument("--seed", type=int, default=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    add_schedule_arguments(parser)
    arguments = parser.parse_args()
    print(*build_schedule(load_layout(arguments.layout), arguments.seed, arguments.rounds, 0),
          sep="\n")


if __name__ == "__main__":
    main()
