# The figures of 0.2.0 and 0.2.1

These preceded [the current figures](../docs/performance.md), and have the targets of their time.

Figures are of release 0.2.0, and from idle 32-core AMD EPYC virtual machines (Zen 3 for b0f7ed5), over loopback, with two backups, encryption, the default failure timeout and the checker on.
Each value is one `zinnia-lab run scenarios/NAME.yaml` of commit b0f7ed5, or of the earlier 0effc5e if marked †. Delays are in ms.
Each machine first wrote and freed 32 GiB, to keep [the hypervisor's page faults](handoff-pause.md) out of the runs.
No run broke a promise, and only `gateway-crash` lost packets. A virtual CPU's speed varies by up to 1.6x for seconds at a time, so a single maximum is noisy.

Excess delay and its control, the same measurement without a move, are defined in [the lab's report](../docs/lab.md#the-report).

## Costs in 0.2.1

Three alternating runs of commits 7ed4113 and c12ed56 (8ecba81 for `gateway-crash`), on one such machine without the preparation of its memory. No run had a violation.

| Scenario | Figure | 0.2.0 | 0.2.1 |
|---|---|---|---|
| `gateway-crash` | Longest outage | 88 to 90 | 400 to 405 |
| | Packets lost in the two fault windows | 34,029 to 35,588 | 112,539 to 116,525 |
| `peak-drain` | Worst excess delay | 16.9 to 42.6 | 19.6 to 37.8 |
| | Packets per second of a primary's core | 131,000 to 142,000 | 114,000 to 120,000 |
| | Seconds until safe to stop | 1.18 to 1.48 | 1.70 to 2.04 |
| `hot-firewall` | Worst excess delay in the median move | 0.55 to 0.65 | 4.11 to 4.82 |

## Moves

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `peak-drain` | Worst excess delay | control + 3 | 13.6, control 19.9; 16.7†, control 14.9† | in 4 of 5 runs, with [those below](#against-010) |
| | Worst delay | 25 | 23.6; 20.3† | in 2 of those 5 |
| | Safe to stop after, s | 3 | 1.2; 1.1† | yes |
| `gateway-drain` | Worst delay | 25 | 24.6† | narrowly |
| `drain` | Worst excess delay | control + 3 | 10.3†, control 6.2† | [no](preemption-during-moves.md) |
| | Safe to stop after, s | 1 | 0.60† | yes |
| `wan-drain` | Worst excess delay | 12 | 10.4† | yes |
| | Safe to stop after, s | 3.5 | 2.1† | yes |
| `daily-cycle` | Worst delay | 60 | 4,455† | no |
| | Protected again after, s | 5 | 1.4† | yes |
| `rule-update` | Worst excess delay of a move | 5 | 9.3†, control 4.3† | [no](rule-updates.md) |
| `hot-firewall`, 20 moves | Median move's worst excess delay | 0.5, or the control | 0.68, control 0.82 | by the control |
| | Worst move | control + 2 | 6.2, control 11.3 | yes, with a noisy control |
| | Bystanders' p99, above the control's | 0.5 | 0.21 | yes |
| | Steady one-way p99 | 1 | 0.34, with a median of 0.16 | yes |
| | Median duration of a move, s | 1 | 0.64 | yes |
| `move-with-backlog`* | Worst delay | 1,300 | 1,067 | yes |
| `repeated-moves-with-backlog`* | Worst delay | 1,300 | 1,156 | yes |
| `move-to-unreachable-target`* | Commits; worst delay | 0; 50 | 0; 16 | yes |

Scenarios marked * ran at 81e44d4, each on four cores of a busy Zen 5 machine.

`daily-cycle` built a lasting backlog, with a steady p99 of 3,758 ms. The cause is unknown; its virtual CPUs waited 18 s for the host, against about 1 s in the other runs.
One run of 03d6857 on a Zen 5 machine had a worst delay of 27 ms.

Drains also cause elections: 20 and 40† in `peak-drain`, 60† in `gateway-drain` and 132† in `drain`.

### Against 0.1.0

Three alternating runs of b0f7ed5 and c969974 under the same lab, after writing and freeing 12 GiB. None lost a packet.

| Scenario | Figure | Measured | 0.1.0 |
|---|---|---|---|
| `peak-drain` | Worst excess delay (control) | 34 (90), 27 (17), 17 (22) | 27 (20), 12 (12), 23 (21) |
| | Worst delay | 94, 31, 25.4 | 29, 14, 24.9 |
| | Steady p99 | 32, 6.3, 6.7 | 5.0, 4.0, 5.6 |
| | Safe to stop after, s | 1.3, 1.1, 1.1 | 2.5, 2.3, 2.9 |
| | Packets per second of all cores | 91,000, 90,000, 95,000 | 62,000, 63,000, 62,000 |
| | Elections | 14, 116, 0 | |
| `wan-drain` | Worst excess delay | 8.9, 9.9, 10.5 | 321, 250, 207 |
| | Safe to stop after, s | 2.1, 2.1, 2.0 | 2.4, 2.3, 2.4 |
| | Packets per second of all cores | 510, 630, 570 | 1,910, 1,900, 1,940 |

## Failover

An outage is the worst excess delay of a fault. [The journal](failover-outage.md) has its parts.

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `peak-crash`, 6 faults | Longest outage | 50 | 41†, with a median of 32† | yes |
| `crash-300-primaries` | Outage | 50 | 37† | yes |
| | Protected again after, s | 5 | 0.96† | yes |
| `gateway-crash`, 2 faults | Longest outage | 100 | 92†; 35,316 packets lost, all in the fault windows | [not in 0.2.1](#costs-in-021) |

## Capacity

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `peak-drain` | Steady one-way p99 | 5 | 6.6; 6.7† | [no](ingress-moderation.md) |
| | Packets per second of all switches' cores | 150,000 | 89,000; 90,000† | [no](slice-visits.md) |
| `thin-slices` | Steady one-way p99 | 5 | 8.7; 10.2† | [no](slice-visits.md) |
| `throughput`, offered 9M packets/s | Packets per second of the primary's core | 6M, lossless | 4.5M, saturated | [no](one-busy-vswitch.md) |
| | Bytes per firewall entry | 96 | 55 | yes |
| `flow-setup`, offered 2.6M flows/s | New flows per second of the primary's core, as a third of its packets | 2M, lossless | 1.9M, saturated | [no](one-busy-vswitch.md) |
| 1,514-byte frames, offered 700,000/s | Gbit per second of [the primary's core](per-byte-cost.md) | 10 | 5.9, saturated | [no](cipher-choice.md) |

A saturated run lasts 3 s and queues packets for seconds, so it is an upper bound of the lossless rate, which needs a p99 under 5 ms for 30 s.
The last row is `throughput` without the NAT or CPU sets, with two tenants on one switch and four gateways.

## Planner

These figures are from a machine that was running other work.

**Planning.** `build/tests/planner_benchmark`, CPU time of one run. A fleet has as many vswitches as
switches, with log-normal loads and three replicas each, placed at random, at 40% of the flow capacity.

| Switches | Sites | Consolidate | Switches used | Lower bound | Rebalance | Drain 1/64 of the switches |
|---|---|---|---|---|---|---|
| 2,048 | 64 | 48 ms | 1,155 | 1,145 | 2 ms | 0.3 ms |
| 2,048 | 1 | 581 ms | 971 | 962 | 44 ms | 12 ms |
| 20,480 | 640 | 564 ms | 11,600 | 11,438 | 29 ms | 13 ms |
| 20,480 | 64 | 2.7 s | 9,810 | 9,732 | 92 ms | 6 ms |
| 20,480 | 1 | 6.9 s | 9,587 | 9,493 | 3.3 s | 435 ms |

The controller keeps deciding while another thread plans. On 20
small sites the planner used 106 switches and made 59 copies; CBC's bound is 103 and 56.

**Cost of a move.** `build/tests/move_cost_benchmark` consolidates simulated switches, 25 per site,
under three real reconcilers. CPU time excludes periodic load reports, sockets and etcd. With 200 switches a
move takes 1.3 to 1.7 ms per controller, 0.33 [shared transactions](reconciler-transactions.md#shared-transactions), 9.4 writes
of 2,538 bytes in all, and 15.6 forwarding updates per controller.

## Not measured

- The lossless rates, and other alternating runs against 0.1.0. [The last comparison](figures-of-protocol-2.md#against-010), of 3f85283, favored 0.1.0 in `hot-firewall` and `throughput`.
- `failover`, `isolated-site`, `deposed-primary`, `lossy-primary`, `move-10k`, `move-10m`, `wan-move`, `wan-copy-jitter`, `controller-partition`,
  `nearest-backups` and `pause-with-backlog`. [Earlier commits](figures-of-protocol-2.md) met their targets, except those of `move-10k` and `move-10m`.
- `nightly`, `move-storm`, `isolation`, `split-brain`, and a crash with distant or absent controllers.

The figures for each function, TAP, the comparison with nftables, scaling over machines and the API's latency
are [those of 0.1.0](figures-of-0.1.0.md). [The audit](../docs/guarantees.md#evidence) ran on separate machines.
