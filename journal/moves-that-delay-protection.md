# A move that delays protection, and a tie between adjacent primaries

Both faults came from a rule that shortens an ordinary pause, applied where waiting costs more than the pause.

## The barrier

Simulator seed 5722 at c80cf58 lost state. A primary crashed during an armed move, and its successor crashed 5.03 s later. Protection should have returned long before.

The move's learners were behind a full link of 20 Mbit/s. They applied each barrier 30 ms to over 1 s late, while the path's round trip stayed near 18 ms. The allowed lag grows by an eighth
per barrier, and had reached only 64 ms after 4 s. The move timed out at 5 s, and no repair starts during a move.

| Option | Judgement |
|---|---|
| Abort the move, and repair | It copies again over the same link, although a complete new set exists. Not built. |
| Let the allowed lag grow with the time waited | It would lengthen the pause of healthy moves, so it is [only for those that add a backup](simulator-findings-v2.md#a-repair-over-a-saturated-path). Alone, it commits 1.3 s after the crash. |
| **Accept any lag while a member is unreachable** | The same schedule commits at 0.72 s, 162 ms after the crash, and loses nothing. |

Two attempts at a scripted test failed. A longer WAN delay does not reproduce the wait, because the round-trip estimate follows it. A permanently overloaded link delayed the move
by 4.3 s with or without the change, for a cause that was not traced. A target that runs once in 40 ms does reproduce it.

## The tie

In [the audit](audit.md), a host's link narrowed to 20 Mbit/s, and two adjacent primaries stayed on it for the whole fault of 3 s. Each had one degraded path, to its remote neighbor.
Each of its backups had one too, to the neighbor on the slow host, so no backup was better.

A primary with a bad path now leaves neighbors on its own switch out of its backups' costs. Milliseconds until both primaries have left, in three simulated schedules:

| Fault of the host | Before | After |
|---|---|---|
| 20 Mbit/s, with a queue of 10 ms | 1,071; 360; over 3,000 | 538; 360; 519 |
| The same, with 100 ms | 1,079; 586; 551 | the same |
| 25% loss | 427; 419; 512 | 427; 419; 422 |
| 40% loss | 176; 159; 157 | the same |

Neighbors on another switch of the same machine can still tie.

## The waived proof

The opposite mistake was in the same gate. It waived the proof of a path as soon as the source suspected that neighbor, so that a dead gateway blocks no drain. Once in about ten runs of the
whole test suite, a stall of a gateway thus let `move-to-unreachable-target` commit; nothing was lost, and a failover followed within 45 ms. A move to another primary now waits until the
neighbor has been unreachable for 200 ms. A longer stall still admits it. Repairs do not wait.
