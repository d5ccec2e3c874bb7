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
| Chosen at first: the same with 0.4 ms or 8 KiB, and a threshold of 0.5 ms instead of 0.75 | 1.3, 96% | 0.9, 83% | 1.4, 86% | 2.1, 84% | 0.3, 34% |

The price was a slow start on long paths; see [below](#reaching-the-spare-capacity). Jitter above 0.5 ms also slows a copy, as jitter above 0.75 ms did before. Within a site the window still grows by a quarter per round
trip, and `hot-firewall`'s moves took 0.65 to 0.78 s against 0.63 to 0.75.

## What the simulation missed

On real processes the next run was worse: 109 ms. A log of every RTT sample showed two defects outside the window's rule.

- **The window was forced to 448 KiB** by the rule for [saturated hosts](copying-on-a-saturated-host.md), on a switch with its own core.
  While a pong was under way, each acknowledgement rescheduled the peer's probe for a time in the past. That sent a probe per acknowledgement,
  and counted as timers that ran up to 20 ms late.
- **The window had reached 391 KiB by the third sample.** The source is a backup, which has no RTT for the learner and assumed 200 us. The stream's
  probes then keep restarting the first measurement, and nothing is paced. It now assumes 50 ms until the first sample.

Both were fixed together, so their separate gains are unknown. [figures-of-0.1.0.md](figures-of-0.1.0.md) has the result.

## Reaching the spare capacity

Growth by 0.4 ms of the copy's own rate is safe on any link, and far too slow on a fast one. Two changes apply to paths of 4 ms and more:

- **A capacity probe.** Once per round trip the sender transmits an unpaced burst. The delay of its last byte gives a lower bound of the capacity, and the window
  grows by 0.4 ms of that. It ends at the first loss, or at two late samples in a row.
- **A filter.** One sample per round trip took every stall of either host for a queue. The sample is now the minimum over a sixteenth to an eighth of the RTT. That
  understates the queue, so the threshold is 0.25 ms; with 0.5 ms the simulated p99 rose to 2.4 ms.

In the simulation, with half of the link used, these are the p99 in ms, the share of the free capacity in 5 s, and the time for 20 MB:

| Link | Before | Probe | Probe and filter (chosen) |
|---|---|---|---|
| 300 Mbit/s, 20 ms | 1.4, 86%, 1.48 s | 1.6, 88%, 1.38 s | 1.5, 87%, 1.40 s |
| 300 Mbit/s, 60 ms | 0.3, 34%, 3.89 s | 1.0, 54%, 3.08 s | 0.8, 49%, 3.24 s |
| 2 Gbit/s, 20 ms | 1.1, 63%, 1.28 s | 1.1, 91%, 0.52 s | 1.6, 90%, 0.53 s |
| 2 Gbit/s, 60 ms | 0.1, 5%, 3.86 s | 0.3, 46%, 1.55 s | 0.3, 43%, 1.56 s |
| 300 Mbit/s, 20 ms, 80 stalls/s of up to 4 ms | 0.6, 51%, 2.59 s | | 1.6, 80%, 1.47 s |

At 300 Mbit/s the target of 2 ms itself limits the growth. At 50 Mbit/s neither version meets it: the least increment is 1.3 ms of that link.

On real processes, three alternating runs on an idle machine with 32 cores compared 023ab73 with these changes and the new
[controller of links](backlog-after-an-outage.md):

| | Before | After |
|---|---|---|
| `wan-move`, 3 moves: median duration, s | 1.67, 1.62, 1.76 | 0.86, 0.89, 0.82 |
| Its worst excess delay, ms (target 23) | 21.7, 22.6, 22.2 | 21.6, 21.9, 22.0 |
| `wan-copy`, 2 moves: median duration, s | 3.57, 3.97, 3.66 | 3.71, 3.59, 3.60 |
| The bystander's p99, ms | 2.7, 3.2, 4.0 | 2.7, 3.7, 3.7 |
| Above the control's (target 2) | -0.5, 0.8, 2.9 | 0.8, 2.4, -0.9 |

Each version missed the target once. The control's own p99 ranged from 1.1 to 4.6 ms, so these runs cannot resolve 2 ms. On 12 shared cores, single runs gave 0.5 ms
before and 3.7 ms after, with copies of 6.4 and 5.4 s.

[copy-headroom.patch](alternatives/copy-headroom.patch) reduces by at least 15% and then grows more slowly. In the simulation it gives 1.2 ms for 1.5, and uses 84% for
87%, or 69% for 80% with stalls. It was not run on real processes.
