#!/usr/bin/python3
"""Compares each move's excess delay with its control, after a run of separate_machines.py."""

import argparse
import dataclasses
import json
import pathlib
import statistics
import subprocess
import sys
from typing import Any

# As in the lab's report, a move's window includes the packets in flight at its start, and lasts
# until 1 s after its end.
IN_FLIGHT_S = 0.1
SETTLING_S = 1.0


@dataclasses.dataclass
class Window:
    tenant_id: int
    begin_s: float
    end_s: float


def plan_control(move: Window, quiet_begin_s: float, quiet_end_s: float) -> Window:
    """Returns an equally long window of the same tenant, or the whole quiet time if that is less.

    Moves at different times get different controls.
    """
    slack_s = (quiet_end_s - quiet_begin_s) - (move.end_s - move.begin_s)
    if slack_s <= 0:
        return Window(move.tenant_id, quiet_begin_s, quiet_end_s)
    begin_s = quiet_begin_s + move.begin_s % slack_s
    return Window(move.tenant_id, begin_s, begin_s + move.end_s - move.begin_s)


def measure_excess_ms(windows: list[Window], options: argparse.Namespace) -> list[float]:
    arguments = ["zinnia-lab", "check", *sorted(options.directory.glob("results-*.bin")),
                 "--window", "baseline", *map(str, options.baseline)]
    for window in windows:
        arguments += ["--tenant-window", str(window.tenant_id), f"{window.begin_s:.3f}",
                      f"{window.end_s:.3f}"]
    result = subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=False)
    # Exit code 1 is a broken promise, which separate_machines.py has reported.
    if result.returncode not in (0, 1):
        sys.exit(result.returncode)
    return [float(row.split()[-1]) for row in result.stdout.split("\n\n")[1].splitlines()[1:]]


def compare_moves(options: argparse.Namespace) -> list[dict[str, Any]]:
    slices = (options.directory / "slices.yaml").read_text().split("\n---\n")
    tenant_ids = {json.loads(text)["name"]: number for number, text in enumerate(slices, start=1)}
    moves = [move for move in json.loads(options.operation.read_text())["moves"]
             if move["state"] == "STATE_COMMITTED"]
    if not moves:
        sys.exit(f"{options.operation} has no committed move")
    windows = [Window(tenant_ids[move["slice"]],
                      move["started_at_s"] - options.start_time - IN_FLIGHT_S,
                      move["finished_at_s"] - options.start_time + SETTLING_S) for move in moves]
    controls = [plan_control(window, *options.control) for window in windows]
    excess_ms = measure_excess_ms(windows + controls, options)
    return [{"id": move["id"], "slice": move["slice"], **dataclasses.asdict(window),
             "excess_ms": move_ms, "control_ms": control_ms}
            for move, window, move_ms, control_ms
            in zip(moves, windows, excess_ms, excess_ms[len(moves):])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="of the host that has the results")
    parser.add_argument("operation", type=pathlib.Path,
                        help="the output of `zinnia get operation ID -o json`")
    parser.add_argument("--start-time", type=float, required=True, help="as for the generators")
    for name in ("baseline", "control"):
        parser.add_argument(f"--{name}", type=float, nargs=2, required=True,
                            metavar=("BEGIN", "END"),
                            help="a time without events, in seconds from --start-time")
    options = parser.parse_args()
    rows = compare_moves(options)
    (options.directory / "moves.json").write_text(json.dumps(rows, indent=2))
    print(f"{len(rows)} committed moves; each is in {options.directory / 'moves.json'}")
    for key in ("excess_ms", "control_ms"):
        values = [row[key] for row in rows]
        print(f"{key}: median {statistics.median(values):.1f}, maximum {max(values):.1f}")


if __name__ == "__main__":
    main()
