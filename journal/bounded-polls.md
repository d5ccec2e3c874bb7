# Stalls that a switch causes itself

## Problem

On idle cores, 8e885e3a had 1,362 elections in `many-slices` and up to 80 in `peak-drain`, without any fault. `peak-crash` had outages of 40 to 171 ms.

## Method

A temporary trace logged each long batch with its phases and its time without a CPU, each verdict on a path, each term, and each miss of the page reserve.
The machine had a load average of 40 to 150, on which the full scenarios collapsed. The traces are therefore of copies with all slices and little traffic:
6,000 packets/s for `many-slices`, and 30,000 on six switches for `peak-drain`. Each figure is from one run.

## Causes and changes

| Work | Traced | Change | Its own effect |
|---|---|---|---|
| The report for a new controller connection read every endpoint in one task. | 16 to 28 ms of CPU time, three times per switch | `FullReport` reads 16 endpoints per batch, and again each one that changes meanwhile. | Not measured alone |
| A suspicion woke the control task of every replica. Their votes then filled the peers' polls, which caused the next suspicions. | Batches of 10 to 25 ms of CPU time on several switches at once | A poll runs at most 64 control tasks and 128 other tasks, and visits at most 128 slices for each kind of message. | Not measured alone |
| Control tasks ran one poll after the verdict that woke them. | 1.5 ms in `BusySite` | They have a priority after the paths. | Mean outage of 20 seeds, in virtual time: 30.9 to 30.2 ms |
| An idle switch kept no pages, so the first packets of its tables all faulted. | All 3,088 misses, and the only deposal, were in the first second of traffic. | The reserve covers 16 pages per replica, up to 64 MiB. | 2,032 misses. The copy has 120 replicas per switch, twice what that limit covers; the scenario has 60. |
| All switches moved 12 MiB of heap to huge pages in the same second. | Stalls of 8 to 18 ms, and six wrong suspicions | One huge page per second | Not measured alone |

**Wrong guess:** that the drain causes the elections of `peak-drain`. The lab counts them from the start, and in the trace they came with the first packets.
That also fits the earlier run with 80 elections and a worst delay of only 16 ms.

## What the protocol costs

`BusySite` makes every message wait for a batch of its receiver, in virtual time. With batches of 1 to 2 ms, a crash cost 27 to 33 ms in 20 seeds, and with 1.5 to 3 ms it cost 36 to 46 ms in six.
No seed had an outlier, so no timer of the protocol explains 171 ms. In one seed the verdict came at 14 to 17 ms, because each of five probe intervals ends with a batch, and the terms began at 18 to 22 ms.

With batches of 0.5 to 1 ms, a drain raised the worst delay from about 5 ms to at most 6.3. `HandoffDelayTest` shows that a handoff adds 60 to 100 us when a hop takes 60, also at 900,000 packets/s.
That is the floor of two hops, so **the guess that a new primary waits for its first commit was not confirmed**. The rest of a real handoff is presumably CPU time on cold caches; it was not traced again.

## Not built

| Option | Why not |
|---|---|
| A longer failure timeout during planned moves | The traced elections were not in a move, and a crash during a drain would pay. |
| Counting a probe's lateness as silence | It would save about 3 ms of a busy failover, and shorten the stall that a busy peer tolerates by as much. |
| A shorter batch interval | [Measured before](ingress-moderation.md#many-tenants): half the interval takes 0.9 ms off the p99 for 7% more CPU time. The target needs 2.6 ms. |

Still unbounded in one turn: a statistics query for all slices, moving the finished full report's entries, the undo of a deposed primary's uncommitted records, and reading a full socket after a stall.

## The cost per batch

At only 30,000 packets/s, the copy of `peak-drain` used 87 us of CPU time per packet, and its median delay was already 2.4 ms. Delay, outage and handoff are each a number of batches:
about 6, 10 beyond the timeout, and 1. A redesign should therefore be judged by the duration of a batch and by the number that a packet waits for. One commit for adjacent vswitches would remove half of them.
