# What a drain adds to the worst delay

## Problem

`peak-drain` missed its target, the control plus 3 ms, with 14.2 ms against 10.2. A second run gave 18.9 against 8.7.

## Method

A temporary trace recorded, for each millisecond of each packet and generator thread, the time in each phase of its loop, its CPU time and
its wait in the kernel's run queue (`/proc/thread-self/schedstat`). Each of the worst delays was matched with the longest stall while that
packet was in flight.

The guess was that copies take the packet threads' time. Around the seven worst delays of `peak-drain` they took at most 12% of the
busiest thread. Instead, one thread had stopped for 2 to 6 ms, often in a run queue, although cores were idle. A drain makes the controllers
and etcd use four cores in bursts. In a scheduler trace of a smaller drain on 18 cores, a packet thread that waited over 1.5 ms was behind
another packet thread for 59% of that time, a controller for 29% and etcd for 4%, typically with 3 to 6 cores idle.

## Options

Settings alternated every 0.5 s during continuous drains of 60 tenants on 6 switches and 2 gateways: 18 cores of a busy Zen 5 virtual
machine, Linux 7.3. The figures are the waits over 2 ms per second, of all packet and generator threads. Each column is one run.

| Setting | First | Second | Third |
|---|---|---|---|
| Default | 86 | 42 | 30 |
| **A short time slice for packet threads** (100 µs) | 36 | | |
| 300 µs for every thread | 31 | | |
| `SCHED_BATCH` for all other threads | 71 | | |
| The short slice and `SCHED_BATCH` | | 23 | 12 |
| Packet threads at nice -10 | 45 | | |
| That and a slice of 200 µs | 15 | | |
| `SCHED_IDLE` for all other threads | 2 | | |
| The control thread avoids its packet thread's CPU | | 51 | |
| Each packet thread is pinned, and the others are not | | | 102 |

Packet threads now ask for 300 µs, about one batch. That needs no privilege and changes nobody's share of a CPU. The generator's threads do the same.
The systemd unit already adds nice -10, which the lab does not use.

`SCHED_IDLE` is far better, but on a full machine it would starve the controllers and the supply of pages, and an unprivileged thread cannot leave it.
The last two rows were wrong guesses. The control thread is rarely the one in the way, and a pinned thread cannot be pulled to an idle CPU.
`--packet-cpu` works because everything else stays off that CPU.

## Two other causes

- **Large controller messages.** The repair of 300 vswitches gave one switch 100 updates in one task. A batch now takes at most 16. Its own gain was not measured.
- **The generator.** It chose its number of threads from the initial rate. In `daily-cycle` the rate then rose tenfold, and the worst delays, up to 87 ms for four
  seconds, coincided with a generator thread that was behind its schedule.

## Results

One run per cell, on idle 32-core Zen 3 virtual machines, with the trace. Each has the worst excess delay in ms, and in parentheses its control.
The second column also includes [the changes to handoffs](handoff-pause.md), and a lower steady cost from unrelated work.

| Scenario | f674e84 | 26c473b | Safe to stop after, s |
|---|---|---|---|
| `peak-drain` | 18.9 (8.7) | 14.8 (16.0) | 2.0, then 1.2 |
| The same without the short slice and the changes to handoffs | | 17.1 (13.9) | 1.1 |
| `drain-service-chains` | 28.0 (8.7) | 10.3 (16.3) | 0.6 |
| `drain-small-tenants` | 28.3 (19.1) | 16.1 (15.0) | 4.0 |
| `drain-large-tenants` | | 7.0 (5.4) | 0.3 |
| `daily-cycle`, worst delay | 87 | 31 | |

The three mixes were written before any change, and no constant was chosen on them. `drain-large-tenants` first had meters, and that run was stopped after 170 s, probably
while the lab read their 6 million entries. The worst mix had one batch of 12 ms with 26 page faults, which did not recur; its cause is not established.

`peak-drain` meets its target partly because its control rose. Waits of 7 to 10 ms in a run queue now occur with and without moves, and with and without the
short slice. The two runs had 21 and 30 elections that no fault explains, where f674e84 had none.

## Open

Copies do not yield on a machine without spare cores. With all of `peak-drain` on 20 cores of a busy machine, f674e84 had a control of 96 ms, and its drains built
a backlog of 1 s. One run of 26c473b still had 151 ms against a control of 17, and 359 ms in the window of a restart.

With 20 concurrent moves, and 12 switches, 2 gateways and the controllers on 8 cores, the changes gain nothing measurable. In alternating runs the worst excess delay
was 33 and 22 ms, against 30 and 28 for f674e84, with controls of 7 to 12.
