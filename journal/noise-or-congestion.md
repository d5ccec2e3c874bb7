# Telling noise from congestion

## Problem

A sender took every delay above its target for a queue, so a drift of 20 ms cut 300 Mbit/s to a fraction on an empty link. Tolerating more delay is easy. The difficulty is that a full link must keep a short queue,
and that a sender sees only its own round trips.

All figures are from `build/tests/path_benchmark`, in virtual time, as ranges of three seeds. The stream sends 300 Mbit/s over 40 ms and 3 Gbit/s, with 0.3% of loss beside a stall or a drift.

## Decision

`DelayNoiseEstimator` raises the target RTT on two observations. The estimate halves in 2 s, and at each overflow.

1. **The RTT falls over eight times as fast as time passes.** No queue drains like that while the sender keeps sending.
2. **A reduction has no effect.** On a full link, the RTT falls with the windows and the delivery rate stays. If the rate falls by a fifth and the RTT stays, the window is restored.

The base RTT follows a rising minimum only over 20 s. It had turned standing queues into the base.

| Condition | Before: Mbit/s; p99, ms | After |
|---|---|---|
| The sender stalls for 5 to 50 ms, and runs for 4 | 102 to 198; 3,769 to 6,599 | 298; 144 to 152 |
| Each direction drifts by 20 ms | 34 to 78; 7,132 to 8,839 | 298; 115 to 127 |
| By 50 ms | 22 to 26; 8,950 to 9,083 | 295; 247 to 541 |
| By 30 ms, gradually | 30 to 117; 5,547 to 8,911 | 292; 188 to 388 |
| The route becomes 30 ms longer | 300; 3,718 | 300; 98 |
| 10 ms of reordering | 298; 104 to 111, with 48% sent again | 300; 52 to 55, with 1% |
| 20 ms | 156; 4,749 to 4,808 | 299; 74 to 76 |
| 1% of loss in bursts of 44 | 293; 119 to 177 | 299; 65 to 92 |
| A rise from 35 to 504 Mbit/s at 120 ms | 336; 2,190 | 498; 349 |

"After" has the lowest rate of the seeds, and includes [duplicate repairs](#repairs). On full links, the cells are the median queue in ms and the overflow. The neighbors started together before, and at random times after, so "before" is one run.

| Backlogged senders | Before | After |
|---|---|---|
| One, at 10, 40 and 150 ms | 7, 7, 26 | 8, 7, 26 |
| Four at 40 ms, buffer of 50 ms | 12 | 11 to 12 |
| The same, buffer of 500 ms | 66 | 14 to 15 |
| The same, with a drift of 20 ms | 5 to 102 | **231 to 237** |
| Four at 10 ms and 100 Mbit/s, buffer of 500 ms | 252 | **57 to 151** |
| Twenty there, buffer of 50 ms | 50; 11.5% | 50; 12 to 13% |
| Two there, at a policer | 19% | 19 to 20% |

The bold cells are MOV-1700. A sender with a lower tolerance than its neighbors reduces its window, sees no effect, and raises its own above theirs. It cannot tell them from noise; a declared rate would.

## Steps of the delay

The rules above still lost packets in `varying-delay.yaml`: in 6 of 9 runs on idle cores, and 3,223 and 12,331 in two of three runs on shared ones. A trace showed the cause. The RTT rises from 40 to 100 ms at once,
and only later *decreases* showed the noise, so the window fell for two seconds while it had to double. The backlog exceeded the link's retention of 0.5 s.
Virtual time had missed it, because no case began with a step larger than the RTT, and the tests bound the p99 of a queue without a limit.

Cells are the worst delay in ms, as the least, median and highest of 5 to 12 seeds. Each row includes those above it.

| Change | 45 ms more, and steps of 25 ms | 100 ms more |
|---|---|---|
| None | 466, 974, 7,467 | 846, 850, 981 |
| An increase 8 times faster than time, and longer than a foreign burst, is noise. Every decrease is subtracted. | 480, 1,981, 8,839 | 808, 821, 1,043 |
| Only a lower level is subtracted. A stream at its own window counts as blocked, and late datagrams are no loss. | 448, 758, 2,084 | 395, 397, 493 |
| The step does not decay while the sender meets its demand | 290, 294, 326, but 1,400 to 1,500 in three of twelve seeds later | 363, 395, 398 |
| Chosen: nor in the first 4 s of a backlog, and it adds to the variation | 201, 316, 535 | Not measured again |

Counting a stream at its own window as blocked on *every* path raised one sender's queue from 7 to 11 ms, which starved a copy. Subtracting all late datagrams from the loss on every path lengthened a lossy move beyond 5 s.
Both now apply only with over 8 ms of noise; the figures precede that limit for the second.

Against MOV-1700, a sender that has not met its demand for 4 s infers noise only after its rate has fallen to a quarter, and adds no margin. An outage no longer resets the base RTT, which now at most doubles in 20 s.
Four senders' median queue with a drift fell from 108 to 237 ms to between 54 and 110. At 10 ms without a drift it fell from 57 to 151 ms to about 60; the rest is the base that a sender at its least window adopts.

| Rejected | Result |
|---|---|
| No inference at all | 34 to 45 ms of queue, but a gradual drift had a p99 of 3 to 8 s. |
| Halving the required rate at each inference | Fast ramps waited up to 3.4 s. |
| At most 50 ms of inferred noise | Their median p99 was 1.8 s instead of 0.4. |
| Keeping inferred noise while the demand is met | A wrong inference kept one sender's advantage for good. |

**Open.** Ramps of 0.5 ms per ms still wait up to 1.2 s, as before. On real processes, one run of `varying-delay.yaml` with the fourth row's rules lost nothing, with a worst delay of 247 ms. The chosen rules [lost nothing in six runs](#real-processes).

## Growth

The window grows by one byte per delivered byte, until half of the target delay or over 12% of loss appears. It then returns to its size of a round trip before, and doubles again only after eight rounds without a queue.
A rise to 600 Mbit/s into a link of 400 Mbit/s and 150 ms therefore overflows once, by 2.4% of five seconds' datagrams. Before, it overflowed nothing and carried 179 instead of 337 Mbit/s.

## What failed

| Attempt | Result |
|---|---|
| Observation 2 with a reduction of 24%, no margin and ordinary growth afterwards | A gradual drift had a p99 of 1,696 ms. Doubling afterwards gave 314 to 612, a margin of a half alone 352 to 1,463, and a reduction of 11% alone 272 to 1,366. All three gave 200 to 529. |
| Reducing to the delivery rate of one round | A step of the delay made one round deliver 16 Mbit/s, and the window fell from 6,465 to 169 KiB. Reductions now use the higher of two rounds. |
| Observation 1 for any fall faster than time | Two senders on 20 Mbit/s saw up to 14 ms of noise in each other's pauses, and a repair starved. |
| Adopting the path's minimum RTT after observation 2 | Each wrong verdict became permanent: the base rose from 40 to 141 ms. |
| A backoff of 64 rounds between verdicts, against MOV-1700 | The queue was still 76 to 338 ms, and a gradual drift had a p99 of 3 s. |
| Halving the estimate at 3% of loss | With that much random loss and a drift, one seed had a p99 of 2.6 s. It now takes 6%. |
| Ending the doubling at 12% of a partial round's datagrams | 20 µs of jitter ended it at once. It now allows for 64 late datagrams. |
| Comparing needless repairs with the *delivered* bytes | 45% of real loss widened the reordering margin to a whole RTT, which delayed the log's repairs. |
| Lowering the least window at once after an overflow | No effect on the needless elections behind a saturated link, because a base that light traffic has raised hides the queue. |
| Ending such a base at 1.5% of mean loss | Those elections fell from 3 to 0 of 20 seeds of a router's test, and the overflow of twenty senders halved. But a backlog behind a shallow queue took 2.5 s against a limit of 1.6, and a repair stalled. At 6% it changed neither. |

The wrong guess about reordering was that the margin alone caused it. With the margin, 20 ms of jitter still gave 261 Mbit/s: the replay window refused late datagrams.

## Repairs

Sending each repair twice, measured with everything else in place. Cells are the p99 in ms, and the share that was sent again.

| Loss | Single | Duplicate |
|---|---|---|
| 1%, independent | 107; 1% | 65; 2% |
| 3% | 168 to 195; 3% | 137 to 171; 6% |
| 1% at 150 ms and 90 Mbit/s | 407; 1% | 244 to 314; 2% |
| 1% in bursts of 16 | 94; 1% | 65 to 100; 2% |

No parity code was built. As an ideal model at 1% of independent loss, one parity per 16 datagrams gave the same p99 for 6%, and eight per 100 gave 23 ms for 8%. Neither helped against bursts of 16.

## Real processes

Commit 47d15c1b, which has the rules for steps, ran on an idle 32-core machine, four scenarios at a time on 8 cores each. **No run lost a packet**, where 6 of 9 runs of `varying-delay` did before those rules. Times are in ms.

| Scenario | The tenant's p99 | Worst delay | Targets | Result |
|---|---|---|---|---|
| `varying-delay` | 185, 201, 201, 201, 189, 189 | 244, 268, 250, 253, 263, 258 | 400, 500 | Met |
| `stalled-gateway` | 206, 201, 227 | 253, 261, 289 | 300, 500 | Met |
| `lossy-long-path` | | 646, 493, 658 | Worst delay 650 | Missed in one run |

The earlier figures are of one run each, on 32 shared cores at a load average of about 50, with all of the release's changes. **They precede [the rules for steps](#steps-of-the-delay), and `varying-delay` lost packets again on idle cores.** Times are in ms.

| Scenario | 0.3.1, on idle cores | After | Target |
|---|---|---|---|
| `distant-gateway-drain` | About 3,000 lost | None lost; the drain adds 236 | 160 |
| `stalled-gateway` | About 60,000 lost | None lost; p99 231, worst 289 | 300, 500 |
| `varying-delay` | About 375,000 lost | None lost; p99 411, worst 438 | 400, 500 |
| `lossy-distant-move` | Aborts | Commits in 6.1 s | 5 s |

At load averages of 120 to 245, the first and the third lost packets, and the last once failed its capacity proof. A trace of the third then showed a window of four times its use, so the CPUs were the limit.
