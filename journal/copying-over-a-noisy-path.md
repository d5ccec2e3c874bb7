# Copying over a noisy path

## Problem

On separate machines, 30 MB took 51 s over 10 ms without a fault, and the next copy 0.6 s. There is no trace of that path, but
the first seconds' rate is that of the least window. The tests had only independent jitter per datagram, which a minimum
of a few samples removes. In virtual time, three other kinds of delay each held 30 MB for over 20 s:

- a delay that drifts, with the datagrams in order;
- an RTT that stays as little as 1 ms above the path's minimum;
- reordering by 4 ms, which counted as loss.

## Decision

One starved copy and one of twenty copies on a full link have the same window and the same delay. `QueueEstimator` tells them apart:

1. **Noise.** A queue's delay cannot fall faster than time passes, except after the sender's own pause. Nor does a queue of
   copies survive four reductions in a row. Either event raises a peak with a half-life of 2 s. The threshold, the capacity
   probe and the growth follow it.
2. **Base RTT.** Below 6 MB/s, the least sample of 24 rounds replaces the path's minimum.
3. **Limits.** The noise counts up to 1 ms for a slow copy and 3 ms for a fast one, and not at all within a site. After 3 s
   below 6 MB/s it counts up to 8 ms everywhere.
4. **Reordering.** A snapshot waits up to one more RTT before it declares a loss.

Seconds for 30 MB over 10 ms in `tests/link/shared_path_test.cc`, one seed. Delays are per direction. The stalls are of up
to 6 ms, with 18.5 MB over 20 ms. The middle rows are prototypes, which allowed 4 ms of noise from the start.

| | Drift of 2 or 4 ms | Drift of 8 ms | 0.5 to 5 ms longer | Stalls | Reordering |
|---|---|---|---|---|---|
| Before | over 20 | | over 20 | 9.1 | over 20 |
| Noise and reordering | 2.1 to 4.7 | | 8.2 to over 20 | 1.8 | 0.6 |
| Noise and base RTT, with half the wait for a loss | 1.1 to 3.2 | | 0.7 to 1.3 | 1.3 | 13.2 |
| All three, with 3 ms of noise at any rate | 1.6 to 4.3 | 97, extrapolated | 0.7 to 1.6 | 2.0 | 0.7 |
| Chosen | 1.6 to 5.7 | 4.5, 7.2 | 0.7 to 1.6 | 2.0 | 0.7 |

Twenty copies over 150 Mbit/s queue 5.0 ms at most, and 5.1 before. The costs: a lone copy over 40 Mbit/s and 60 ms queues
6.0 ms instead of 3.9, and a backlog that needs 4.3 s of a link takes 4.5 to 4.8 s beside a copy.

## Where `wan-drain`'s delay comes from

A trace of the emulated link and of every message showed a queue of 3 to 8 ms during the copies, and 9, 12 and 18 ms at their
start in three runs. In the worst, the peak came before the first snapshot was acknowledged. Sixty learners got 495 log starts and
174 kB of log in 40 ms, because retries assumed an RTT of 200 us. The MTU probes of the new paths added 110 kB in all. Proofs were
minor, and range fetches did not appear.

A learner's log now waits for its first answer, and the retries assume 10 ms on an unmeasured path. A silent learner gets under
1.5 kB in its first 10 ms, instead of 52 kB. With two prototypes of the window, the start then queued 9.0 and 7.7 ms.

Real processes ran at a load average of 60 to 115 on 32 cores, with a raised priority:

| | Before | After | Target |
|---|---|---|---|
| `wan-copy-jitter`, s | 1.75, 3.22, 2.05 | 1.26, 1.29, 1.19 | 1.5 |
| `wan-drain`, safe to stop, s | 2.91, 2.22, 2.26 | 2.28, 2.26, 2.28 | 3.5 |
| `wan-drain`, worst excess delay, ms | 21, 16, 24 | 35, 14, 27 | 12 |
| Its control, ms | 7, 4, 2 | 4, 4, 9 | |

**The delay misses its target, and these runs show no gain.** Each had 4 to 19 elections without a fault, probably from stalls
of the machine. An idle machine has not been tried.

## What failed

- **A fixed tolerance of 4 ms for slow copies.** Twenty copies queued 7.3 ms, and a drift of 4 ms still took over 18 s.
- **Undoing a reduction if the delay ends within a round trip.** With that tolerance, twenty copies queued 9.4 ms, for little gain.
- **4 ms of noise at any rate.** Stalls of the hosts raised `wan-drain`'s queue to 6 to 11 ms throughout.
- **A half-life of 0.25 s.** Drifts took over 20 s again.
- **A higher limit only at a small window or after late rounds.** A drift of 8 ms took from 1.5 to 113 s, depending on the constants.

## Random loss

Each lost byte took four from the window, so random loss starved a copy. A weaker response would raise the loss that copies cause at a policer,
where the delay gives no warning.

| Option | Result |
|---|---|
| Learn the loss ratio at small windows, and discount it | Not built. Twenty small copies at a policer would learn each other's loss. |
| Compare with the loss of small probes | Not built. Acknowledgements count losses, and do not name them. |
| Ignore up to 10%. If the growing window causes more, every loss counts for 10 s. | Chosen |

The first test of a policer showed an older defect: the losses of one overflow went on reducing the window while they were repaired, and held it at 2 KiB
for 0.5 s. One overflow now at most halves it.

| Over 10 ms, in virtual time | Before | After |
|---|---|---|
| 30 MB with 1%, 3% and 6% loss in each direction | 2.1 s, over 20 s, over 20 s | 0.44, 0.45, 0.48 s |
| 60 MB through a policer of 150 Mbit/s: time and loss | over 20 s, 9.9% | 4.1 s, 2.0% |
| The same in five copies | 8.2 s, 10.5% | 3.8 s, 5.2% |

The tolerance itself adds 0.3 percentage points of loss at the policer. Random loss near or above 10% still starves a copy.
