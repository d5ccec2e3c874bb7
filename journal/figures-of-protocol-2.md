# The first figures of protocol version 2

These preceded [the current figures](../docs/performance.md). They include the last alternating comparison of `hot-firewall` and `throughput` with 0.1.0 on an idle machine.

Figures are from idle 32-core AMD EPYC (Zen 3) virtual machines, over loopback, with two backups, encryption, the default failure timeout and the checker on.
Unless stated, each is one `zinnia-lab run scenarios/NAME.yaml` of commit f3354ce, and delays are in ms. No run broke a promise, and only `gateway-crash` lost packets.
Scenarios marked * ran four at a time. A virtual CPU's speed varies by up to 1.6x for seconds at a time, so a single maximum is noisy. The targets need idle cores.

Excess delay and its control, the same measurement without a move, are defined in [the lab's report](../docs/lab.md#the-report).

## Against 0.1.0

Commits 3f85283 and c969974 (0.1.0) alternated on one machine, under the same lab.

| Scenario | Figure | Target | Measured | 0.1.0 | Met |
|---|---|---|---|---|---|
| `hot-firewall`, 20 moves | Median move's worst excess delay | 0.5, or the control | 0.77; control 0.60 | 0.50; control 0.41 | no |
| | Worst move | control + 2 | 9.0; control 2.0 | 2.5; control 2.0 | no |
| | Bystanders' p99, above the control's | 0.5 | 0.40 | 0.44 | yes |
| | Steady one-way p99 | 1 | 0.39 | 0.28 | yes |
| | Steady one-way median | | 0.15 | 0.12 | |
| | Duration of a move, s | 1 | 0.66 | 0.62 | yes |
| `throughput`, offered 7M packets/s for 3 s | M packets per second of the primary's core | 6, lossless | 4.5, 3.9 and 3.4 | 4.9, 4.7 and 5.1 | no |
| | Bytes per firewall entry | 96 | 55 | 55 | yes |

The lossless rate, which needs a p99 under 5 ms for 30 s, was not searched for. It is below 3.0M packets/s, where the p99 was 49 ms.
The log now [describes every output](output-encodings.md), which costs throughput and lets a failover lose nothing.

## Failover

An outage is the worst excess delay of a fault. [The journal](failover-outage.md) has its parts.

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `failover`, 40 faults, at 3f85283 | Median and longest outage | 20 and 50 | 15.3 and 16.4 | yes |
| | Longest wait after a backup's loss | | 4.4 | |
| One such crash without controllers | Outage | 50 | 17.4 | yes |
| `peak-crash`, 6 faults | Longest outage | 50 | 73, with a median of 35; 44 in a run near 3f85283 | in 1 of 2 runs |
| `crash-300-primaries` | Outage; protected again after, s | 50; 5 | 46; 1.0 | yes |
| `isolated-site`* | Worst delay | 50 | 16 | yes |
| `deposed-primary`* | Worst delay | 150 | 37 | yes |
| `lossy-primary`* | Worst delay | 500 | 29 | yes |
| `pause-with-backlog`* | Worst delay | 1,400 | 1,091 | yes |
| `gateway-crash`, 2 faults | Longest outage | 100 | 83; 58,944 packets lost | yes |

## Moves

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `move-10k` | Median move's worst excess delay | 0.5, or the control | 0.55; control 0.41 | no |
| `move-10m` | The same | 0.5, or the control | 0.65; control 0.64 | no |
| `wan-move` | Worst excess delay | 23 | 22.8 | narrowly |
| `move-with-backlog`* | Worst delay | 1,300 | 1,026 | yes |
| `repeated-moves-with-backlog`* | Worst delay | 1,300 | 1,186 | yes |
| `move-to-unreachable-target`* | Commits; worst delay | 0; 50 | 0; 12 | yes |
| `peak-drain` | Worst excess delay | control + 3 | 14.2; control 10.2 | no |
| | Worst delay; safe to stop after, s | 25; 3 | 17.7; 2.2 | yes |
| `drain` | Worst excess delay | control + 3 | 9.7; control 13.4 | yes |
| | Safe to stop after, s | 1 | 0.51 | yes |
| `wan-drain` | Worst excess delay; safe to stop after, s | 12; 3.5 | 10.2; 2.2 | yes |
| `wan-copy-jitter`* | Duration of the move, s | 1.5 | 0.88 | yes |
| `controller-partition`* | Unrequested moves; median delay | 0; 3 | 0; 0.77 | yes |
| `nearest-backups`* | Median and worst delay | 10 and 50 | 7.1 and 14 | yes |
| `gateway-drain` | Worst delay | 25 | 21.5 | yes |

On another machine of the same type, 0.1.0 had a worst excess delay of 27 ms in `peak-drain`, with a control of 15, and of 279 ms in `wan-drain`.

## Many slices

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `thin-slices` | Steady one-way p99 | 5 | 369, with a median of 19: the core is full at 796,000 packets/s | no |
| `peak-drain` | Steady one-way p99 | 5 | 5.9 | no |
| | Packets per second of all switches' cores | 150,000 | 70,000 | no |

[The journal](slice-rounds.md) has the remaining costs.
