# The final figures of 0.3.0

No finished run lost a packet or had a violation. **Most delay targets are missed, `thin-slices` and `site-capacity` were overloaded by seconds, and `split-brain` has no verdict.**

## Method

Release builds of 1fb53e22 and 3f4ac470 ran alternately, 1fb53e22 first, in three rounds without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Each commit used its own lab:
`zinnia-lab run scenarios/NAME.yaml --report OUT.json`. A round ran the three compared scenarios, and 3f4ac470 then ran some others once. Times are in ms unless stated, and a control is in parentheses.

| | 1fb53e22 | 3f4ac470 |
|---|---|---|
| Duration of each round, s | 261, 245, 234 | 675, 678, 647 |
| Time that the virtual CPUs waited for the host, s | 52.7, 1.1, 0.8 | 6.3, 27.7, 7.6 |

The waits are not known for each scenario.

## The comparison

| Scenario | Figure | 1fb53e22 | 3f4ac470 |
|---|---|---|---|
| `hot-firewall` | Added delay of the median move | 1.27 (1.41), 1.18 (0.62), 1.01 (0.66) | 1.80 (0.89), 2.31 (0.66), 1.19 (0.71) |
| | Of the worst move | 10.2 (170.4), 7.7 (1.9), 8.1 (1.8) | 9.4 (14.3), 4.8 (8.4), 6.1 (6.8) |
| | Bystanders' p99 | 2.82 (6.95), 0.90 (0.37), 0.49 (0.31) | 2.56 (3.08), 1.08 (0.35), 0.57 (0.36) |
| | Worst delay | 170.6, 7.9, 8.2 | 14.4, 8.5, 7.3 |
| | Median delay | 0.16, 0.17, 0.14 | 0.18, 0.21, 0.15 |
| | Steady p99 | 24.64, 0.43, 0.37 | 0.49, 0.44, 0.39 |
| | Median duration of a move, s | 0.57, 0.59, 0.58 | 0.63, 0.79, 0.56 |
| `peak-drain` | Committed moves | 413, 405, 422 | 398, 407, 407 |
| | Median of the added delays | 18.8 (16.7), 13.7 (10.2), 10.6 (10.5) | 15.4 (7.5), 16.0 (9.9), 14.3 (8.3) |
| | Worst added delay | 32.0 (23.5), 15.4 (18.5), 12.6 (12.9) | 34.8 (17.3), 23.6 (16.6), 16.7 (8.4) |
| | Worst delay | 71.0, 22.5, 17.1 | 39.0, 36.3, 20.2 |
| | Median delay | 5.0, 4.6, 4.0 | 4.7, 4.6, 3.9 |
| | Steady p99 | 7.2, 6.4, 6.0 | 6.7, 7.5, 6.0 |
| | Safe to stop after, s | 4.22, 2.81, 2.17 | 3.33, 2.69, 1.51 |
| | Elections | 0, 0, 24 | 0, 0, 0 |
| `peak-crash` | Median outage | 203, 92, 29 | 102, 69, 38 |
| | Longest outage | 392, 611, 57 | 142, 220, 46 |
| | Worst delay | 397, 615, 61 | 147, 224, 49 |
| | Median delay | 7.3, 5.1, 4.7 | 5.6, 6.0, 4.3 |
| | Steady p99 | 17.8, 15.2, 8.1 | 12.1, 15.7, 8.4 |
| | Protected again after, s | 9.5, 3.5, 3.1 | 3.4, 4.4, 3.5 |
| | Elections | 283, 265, 204 | 317, 289, 309 |

**What is worse.** In every round, 3f4ac470 added more delay in `hot-firewall`'s median move and in `peak-drain`'s worst one, and held more elections in `peak-crash`. Only the elections' ranges do not overlap.
`hot-firewall`'s worst move meets its target partly because its controls were noisier. Its worst move, the drain's time and the longest outage were lower in every round, also with overlapping ranges. Three runs establish none of this.

## Single runs of 3f4ac470

| Round | Scenario | Median delay; steady p99; worst delay | Other figures |
|---|---|---|---|
| 1 | `hot-tenant` | 1.8; 7.7; **359** | 8 shards at most, and 1 at the end |
| 1 | `many-slices` | 1.7; 4.6; 32 | Created in 10.9 s; safe after **6.07 s**; 1,031 moves; 116 elections; `outage_max_ms` 545 |
| 1 | `many-slices-4000` | 1.8; 5.2; 38 | Created in 22.8 s; safe after **16.5 s**; 2,060 moves; 39 elections; `outage_max_ms` 1,646 |
| 1 | `site-capacity` | 32.5; **6,040**; 7,704 | |
| 1 | `thin-slices` | 21.0; **7,785**; 9,925 | |
| 1 | `nat-overload` | 8,053; 1,333; 23,680 | Overloaded on purpose; 4 moves, no election |
| 2 | `nightly` | 15.2; 28.3; 268 | 1,839 moves in **83.8 s**, and 1 aborted; added **212** (27); 8 elections; 342 switches, with a lower bound of 341 |
| 2 | `failover` | 0.12; 0.27; 15.8 | Outage: median 15.2, longest 15.7; protected again after 1.25 s |
| 3 | `gateway-drain` | 4.2; 6.3; **27.0** | 320 moves; added 22.8 (16.2); safe after 0.28 s |
| 3 | `lane-drain` | 6.4; 12.3; **56.8** | 720 moves; added 50.4 (17.9); safe after 0.38 s |
| 3 | `drain` | 1.9; 3.7; 11.7 | 120 moves; added 10.1 (9.5); safe after 0.59 s |
| 3 | `move-10k` | 0.14; 0.28; 2.1 | The median move added **1.19** (0.38), and the worst 1.95 (1.19) |
| 3 | `wan-move` | 27.3; 28.3; 50.5 | The median move added 5.1 (6.5), and the worst **23.3** (9.2) |
| 3 | `wan-drain` | 1.3; 7.7; 20.8 | Added **13.7**; safe after 2.03 s |
| 3 | `isolated-site` | 0.47; 1.1; 14.9 | Outage 14.4; protected again after 17.5 s |

- `thin-slices` had a p99 of 8.7 and 10.2 ms [in 0.2](figures-of-0.2.0.md), with a nearly full core. A slower virtual CPU or a slightly higher cost per packet would each explain the backlog. Neither it nor `site-capacity` ran on 1fb53e22, so a regression is not excluded (MOV-420).
- One earlier run of `nightly`, on ad2da45d, made its 1,839 moves in 44.7 s, added 109 ms against a control of 32, and ended with 341 switches and no violation. The later run was in the round with the longest wait for the host, which does not prove that to be the cause (MOV-421).
- In `many-slices`, the log shows a move's commit 9.2 s after the controllers' restart began, and 17.0 s after it with 4,000 slices. Why `outage_max_ms` exceeds the worst delay there was not examined.
- `split-brain` was interrupted by the measurement's timeout of 170 s. Its progress was not recorded (TST-420).
- The rounds ended before `crash-300-primaries`, `gateway-crash`, `deposed-primary`, `lossy-primary`, `move-with-backlog` and `pause-with-backlog`.
