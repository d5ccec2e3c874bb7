# The cost of the fixes in 0.3.1

**With [nearly all fixes](#all-three-scenarios-on-2b0b307f), a CPU second carries about 5% fewer packets, a drain takes 3.0 s instead of 2.0 s, and `peak-crash` has a steady p99 of 113 ms instead of 10.** Those are medians of three runs, and the causes were not examined.

## An earlier commit

All twelve runs of `peak-drain` and `peak-crash` were valid, with no violation and no lost packet or flow state.
**A drain took about 0.3 s longer to become safe to stop: a median of 1.92 s against 1.61 s.** Steady delay and packets per CPU second show no cost.
**In [`hot-firewall`](#hot-firewall), the worst delay rose from a median of 6.7 to 8.5 ms.**

## Method

Release builds (`scripts/build`) of b04954db, before the fixes, and be61b4e9, 276 commits later, ran alternately, b04954db first, in three rounds without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine.
A round ran `peak-drain` and then `peak-crash`, whose files are the same in both commits. Each commit used its own lab:

```sh
build/bin/zinnia-lab run scenarios/NAME.yaml --report OUT.json
```

`hot-firewall` was planned too. A first attempt ended before any run because its build timeout of 270 s was too short, and the remaining time allowed only the two shorter scenarios.

## Every run

A cell lists rounds 1, 2 and 3. Times are in ms unless stated, and a control is in parentheses. [performance.md](../docs/performance.md#method) defines the terms.

| Scenario | Figure | b04954db | be61b4e9 |
|---|---|---|---|
| `peak-drain` | Exit code; violations; lost packets | 0; 0; 0 in each | 0; 0; 0 in each |
| | Packets sent, M | 25.2, 27.0, 25.2 | 25.5, 25.9, 26.3 |
| | Committed moves, with none aborted | 411, 402, 416 | 410, 410, 412 |
| | Added delay of the median move | 13.9 (10.1), 19.2 (10.8), 13.2 (9.7) | 10.9 (7.4), 13.9 (8.7), 9.2 (8.8) |
| | Of the worst move | 18.2 (33.6), 21.7 (23.6), 19.2 (18.1) | 10.9 (13.1), 18.9 (10.1), 10.0 (11.7) |
| | Bystanders' p99 | 5.5 (15.5), 6.7 (11.8), 6.9 (7.3) | 5.4 (3.4), 5.9 (3.8), 5.0 (3.6) |
| | Worst delay | 37.4, 27.3, 23.1 | 16.7, 22.7, 15.7 |
| | Median delay | 4.1, 4.2, 4.1 | 3.9, 4.2, 4.1 |
| | Steady p99 | 5.9, 7.2, 5.6 | 5.8, 5.9, 5.8 |
| | Longest outage at a restart | 15.0, 21.7, 13.2 | 10.9, 18.9, 10.1 |
| | Median duration of a move | 88, 86, 84 | 80, 86, 83 |
| | Safe to stop after, s | 1.61, 1.56, 1.70 | **1.92, 1.90, 1.99** |
| | Elections | 0, 40, 0 | 0, 0, 0 |
| | Thousand packets per CPU second | 83.8, 82.4, 82.6 | 84.5, 81.4, 83.0 |
| `peak-crash` | Exit code; violations; lost packets | 0; 0; 0 in each | 0; 0; 0 in each |
| | Packets sent, M | 42.4, 45.7, 44.5 | 42.5, 42.6, 44.5 |
| | Median outage | 35.8, 94.6, 35.3 | 35.3, 39.5, 33.9 |
| | Longest outage | 57, 180, 38 | 66, 136, 107 |
| | Worst delay | 61, 184, 41 | 70, 140, 111 |
| | Median delay | 4.3, 5.0, 4.6 | 4.5, 5.0, 4.7 |
| | Steady p99 | 7.2, 10.2, 8.0 | 6.9, 8.7, 7.9 |
| | Protected again after, s | 2.42, 6.25, 5.48 | 2.05, 2.38, 2.04 |
| | Elections | 255, 321, 243 | 263, 267, 174 |
| | Thousand packets per CPU second | 91.4, 85.6, 84.7 | 93.5, 85.3, 87.3 |
| Both | Duration of the round, s | 81, 86, 84 | 81, 82, 85 |
| | CPU time of the virtual machine, s | 1,213, 1,304, 1,249 | 1,202, 1,249, 1,266 |
| | Time that the virtual CPUs waited for the host, s | 0.4, 0.6, 0.7 | 0.3, 1.9, 0.5 |

## What the figures show

- **Worse, with ranges that do not overlap:** the time until a drained machine is safe to stop, by 19% in the median. The number of moves and their median duration did not rise, so the extra time is inferred to lie in a few slow moves or outside the moves. The cause was not examined.
- **Worse, with overlapping ranges:** the longest outage in `peak-crash`, with a median of 107 against 57, and its worst delay. It was higher in two of three rounds, but b04954db had the highest value.
- **Worse relative to the control:** in `peak-drain`, the bystanders' p99 was 1.4 to 2.1 above its control, and below it on b04954db. The worst move was 8.9 above its control in one run, and at most 1.1 on b04954db. The delays themselves were lower in every round; the controls fell further.
- **Better, with ranges that do not overlap:** the worst delay in `peak-drain`, and the time until protection returns in `peak-crash`. The former's controls were lower too, so it is not evidence of a cheaper move.
- **No visible change:** median delay, steady p99, median outage, the duration of a move and packets per CPU second. Each median of be61b4e9 is inside the range of b04954db or slightly better.
- **Targets:** be61b4e9 meets `peak-drain`'s 0 elections. It misses the added delay (control + 3) in one run. In every run it misses the worst delay (15), steady p99 (3), time until safe to stop (1.5 s) and `peak-crash`'s longest outage (40). b04954db meets the added delay and misses the other five, the elections in one run and the outage in two.

## What they do not show

- A small cost per packet may not be visible under these scenarios' steady delay of 4 to 5 ms.
- The cost of the fixes for shards, lanes, VXLAN, TAP attachments and sites, which these scenarios do not use, or of any commit after be61b4e9.
- Which commit caused a difference. The two labs also differ slightly.
- Statistical significance. With three runs each, two equal builds give ranges that do not overlap for one figure in ten, and the table has about twenty. The drain's time [ranged from 1.51 to 3.33 s](final-figures-of-0.3.0.md) on 3f4ac470, seven commits before b04954db, in a measurement with longer waits for the host.

## `hot-firewall`

b04954db and the later 0cbf0d11 ran alternately, three times each. No run lost a packet, and both builds miss the targets for added delay.

| Figure | b04954db | 0cbf0d11 |
|---|---|---|
| Worst delay | 7.05, 6.66, 6.36 | **8.77, 8.50, 8.16** |
| Added delay of the median move | 0.93, 1.82, 1.05 | 1.49, 0.98, 1.10 |
| Steady p99 | 0.52, 0.43, 0.35 | 0.47, 0.35, 0.34 |
| Median duration of a move, s | 0.544, 0.598, 0.560 | 0.614, 0.531, 0.559 |
| Longest move, s | 1.08, 0.83, 0.60 | 0.83, 0.59, 0.69 |
| Thousand packets per CPU second | 97.2, 100.5, 100.1 | 105.8, 100.3, 88.2 |

Only the worst delay has ranges that do not overlap. Its cause was not examined.

## All three scenarios on 2b0b307f

All 18 runs were valid, with no violation and no lost packet or flow state.
**In `peak-crash`, the steady p99 rose from a median of 10.0 to 113.2 ms. A drain became safe to stop after a median of 3.02 s against 2.01 s, and its median move added 17.6 ms against 14.2.**

Release builds of b04954db and 2b0b307f, 475 commits later, ran alternately, b04954db first, in three rounds without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. A round ran the scenarios in the table's order. Their files are the same in both commits, and each commit used its own lab.
A cell lists rounds 1, 2 and 3. Times are in ms unless stated, and a control is in parentheses.

| Scenario | Figure | b04954db | 2b0b307f |
|---|---|---|---|
| Each | Exit code; violations; lost packets | 0; 0; 0 in each | 0; 0; 0 in each |
| `hot-firewall` | Worst delay | 250.27, 2.54, 3.42 | 5.02, 4.65, 4.20 |
| | Steady p99 | 29.88, 0.36, 0.40 | 0.34, 0.43, 0.41 |
| | Added delay of the median move | 13.71 (2.16), 1.16 (0.58), 1.05 (0.57) | 0.95 (0.57), 1.89 (0.67), 1.20 (0.62) |
| | Of the worst move | 249.6 (155.5), 2.4 (1.7), 3.3 (2.3) | 3.2 (2.8), 4.1 (4.5), 2.0 (3.3) |
| | Median duration of a move, s | 1.043, 0.591, 0.598 | 0.526, 0.599, 0.605 |
| | Longest move, s | 1.82, 0.87, 0.89 | 0.67, 0.73, 0.77 |
| | Thousand packets per CPU second | 98.9, 100.0, 100.2 | 92.2, 94.9, 100.0 |
| `peak-drain` | Committed moves, with none aborted | 406, 410, 412 | 407, 408, 418 |
| | Worst delay | 23.0, 18.6, 42.4 | 22.8, 21.0, 55.9 |
| | Steady p99 | 6.7, 6.3, 6.0 | 7.3, 6.3, 6.3 |
| | Added delay of the median move | 14.2 (7.3), 14.3 (9.2), 10.3 (12.8) | **17.6 (8.9), 14.7 (11.9), 21.7 (10.3)** |
| | Of the worst move | 19.1 (16.1), 14.8 (12.1), 38.8 (17.1) | 18.4 (10.2), 17.2 (12.0), 51.9 (15.3) |
| | Median duration of a move | 103, 98, 85 | 105, 93, 98 |
| | Longest move, s | 1.87, 2.29, 1.77 | 2.17, 2.96, 2.94 |
| | Longest outage at a restart | 18.1, 14.8, 11.3 | 18.8, 17.2, 51.9 |
| | Safe to stop after, s | 1.94, 2.40, 2.01 | 2.24, 3.02, 3.06 |
| | Elections | 0, 0, 0 | 0, 0, 0 |
| | Thousand packets per CPU second | 83.6, 80.1, 84.7 | **76.1, 79.8, 79.4** |
| `peak-crash` | Worst delay | 40, 185, 368 | 492, 219, 212 |
| | Steady p99 | 7.5, 16.0, 10.0 | **113.2, 19.4, 127.9** |
| | Median outage | 28.5, 64.2, 46.0 | 77.2, 50.6, 112.2 |
| | Longest outage | 37, 181, 365 | 488, 215, 208 |
| | Protected again after, s | 1.62, 5.96, 2.83 | 3.44, 2.69, 3.54 |
| | Elections | 182, 321, 264 | 192, 288, 313 |
| | Thousand packets per CPU second | 93.1, 83.4, 91.9 | 86.3, 89.0, 85.4 |
| All | Duration of the round, s | 243, 230, 220 | 224, 228, 226 |
| | CPU time of the virtual machine, s | 3,603, 3,496, 3,304 | 3,469, 3,471, 3,417 |
| | Time that the virtual CPUs waited for the host, s | 55.6, 0.8, 0.5 | 0.7, 0.6, 0.5 |

- **Worse, with ranges that do not overlap:** the steady p99 in `peak-crash`, and in `peak-drain` the added delay of the median move and packets per CPU second (5% fewer in the median).
- **Worse in every round, with overlapping ranges:** the time until safe to stop, the longest move and the longest outage in `peak-drain`, and packets per CPU second in `hot-firewall` (5% fewer in the median).
- **Worse in the median, with overlapping ranges:** in `peak-crash`, the median outage (77 against 46), the longest outage (215 against 181), the worst delay, the time until protection returns and packets per CPU second (6% fewer).
- **Round 1 of b04954db waited 55.6 s for the host**, and its `hot-firewall` delays are far above all others. Without that run, `hot-firewall`'s worst delay is higher on 2b0b307f: 4.2 to 5.0 against 2.5 and 3.4.
- **No visible change:** the median duration of a move, and the steady p99 in `hot-firewall` and `peak-drain`.
- **Not shown:** causes, which were not examined, and statistical significance. With three runs each, two equal builds give ranges that do not overlap for one figure in ten, and the table has about 25.
