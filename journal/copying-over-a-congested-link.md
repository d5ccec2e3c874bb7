# Copying over a congested link

## Problem

A copy over a 300 Mbit/s link should add at most 2 ms to the p99 of the tenants that share it. `wan-copy.yaml` was written to measure
that. Its first run gave a bystander p99 of 34.6 ms in the worst second, against a control of 1.9.

## The window

A queue shows in the RTT two round trips after it starts. Slow start grew by a quarter per round trip, which is 5 ms of queue at an RTT of 20 ms.
`tests/link/background_copy_test.cc` simulates the bottleneck with Poisson traffic beside the copy. These are the worst second's p99
queueing delay in ms, and the share of the free capacity that a copy of 5 s uses:

| Rule | 2 ms RTT, half used | 20 ms, a tenth | 20 ms, half | 20 ms, 70% | 60 ms, half |
|---|---|---|---|---|---|
| Slow start, then 16 KiB per RTT; two late samples reduce by a quarter | 3.1, 98% | 8.2, 89% | 4.6, 91% | 4.7, 87% | 13.9, 77% |
| Growth per RTT limited to 0.25 ms of queue, or 16 KiB | 2.9, 98% | 1.9, 85% | 3.7, 89% | 4.6, 86% | 2.0, 57% |
| Growth also fades as the queue builds, and each late sample reduces in proportion | 1.9, 98% | 1.5, 89% | 2.3, 91% | 3.2, 89% | 1.6, 56% |
| Chosen: the same with 0.4 ms or 8 KiB, and a threshold of 0.5 ms instead of 0.75 | 1.3, 96% | 0.9, 83% | 1.4, 86% | 2.1, 84% | 0.3, 34% |

The price is a slow start on long paths. Jitter above 0.5 ms also slows a copy, as jitter above 0.75 ms did before. Within a site the window still grows by a quarter per round
trip, and `hot-firewall`'s moves took 0.65 to 0.78 s against 0.63 to 0.75.

## What the simulation missed

On real processes the next run was worse: 109 ms. A log of every RTT sample showed two defects outside the window's rule.

- **The window was forced to 448 KiB** by the rule for [saturated hosts](copying-on-a-saturated-host.md), on a switch with its own core.
  While a pong was under way, each acknowledgement rescheduled the peer's probe for a time in the past. That sent a probe per acknowledgement,
  and counted as timers that ran up to 20 ms late.
- **The window had reached 391 KiB by the third sample.** The source is a backup, which has no RTT for the learner and assumed 200 us. The stream's
  probes then keep restarting the first measurement, and nothing is paced. It now assumes 50 ms until the first sample.

Both were fixed together, so their separate gains are unknown. [performance.md](../docs/performance.md) has the result.
