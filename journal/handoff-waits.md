# What a handoff waits for

## Problem

In a drain at peak traffic, a move needed 16 barriers and a median of 39 ms from arming to the handoff. The gate allowed the *least* RTT, 0.2 ms, where a loaded round trip took 2.8 ms.
Each path proof was also polled with a backoff, for 11 to 17 ms. A few repairs' copies stayed at a window of 4 to 6 KiB for seconds.

## Changes

1. **The barrier may take the smoothed RTT** on a path of under 1 ms. On a longer path, an RTT above the minimum may be a queue, which a handoff must not wait behind.
2. **A member answers a path check again as soon as its last proof arrives,** and a new proof does not wait for the retry interval of an answered one.
   Sharing proofs for 100 ms was not built: it would let a handoff rely on a proof from before its own check.
3. **A local copy gets 64 KiB of window per millisecond of both threads' stalls,** up to 256 KiB, until it sees a loss. Between steady hosts it yields as before.

## Results

Change 1 alone, in virtual time: `BusySite` with batches of 1 to 2 ms, and 18 moves in three seeds. Times are in ms.

| | Least RTT | Smoothed RTT |
|---|---|---|
| From arming to the end of the move: median, longest | 92, 184 | 28, 123 |
| The pause: median, longest | 1.5, 6.5 | 1.4, 1.9 |
| The slice's worst delay in each seed; 7.9 to 8.2 without moves | 12.2, 11.6, 9.0 | 9.1, 10.8, 10.5 |

So the pause costs nothing there. Those batches have independent lengths, and a quick barrier predicts no quick handoff. On real processes it may: a prototype that allowed *twice* the smoothed RTT raised the pause from 1.7 to 3.5 ms.
This version's pause was not measured on real processes, and change 2 was not measured by itself.

With change 3, `SharedPathTest.BatchesOfABusyPeerDoNotStarveALocalCopy` copies 30 MB in 1.8 s instead of over 20 s.
