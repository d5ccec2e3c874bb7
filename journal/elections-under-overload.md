# Elections under overload

On an idle machine, three runs of `nat-overload.yaml` had 0, 8 and 21 elections ([MOV-48](arrival-times-in-the-stream.md#overload)).
A first trace missed the cause, and a [second one](#second-trace) found it.

## First trace

Temporary logging recorded each change of a `PathState`, each election and transfer, and the CPU time of long batches.
The 32 cores had a load average of 40 to 75. That lowered the NAT's rate, and raised the failure timeouts to as much as 75 ms.

| Run | Duration | Wrong `kUnreachable` | Of those, with a datagram within the timeout | `kDegraded` | Elections |
|---|---|---|---|---|---|
| Four moves | 30 s | 6 | 3 | 0 | 0 |
| Four moves | 70 s | 16 | 4 | 0 | 1 |
| Four moves | 70 s | 7 | 1 | 0 | 0 |
| `SO_RCVBUF` of 212,992 bytes | 25 s | 4 | 2 | 0 | 0 |

The election followed 15 ms of silence from s1, the switch of the NAT's primary, with timeouts of 12 to 14 ms.
The role returned 2.02 s later. No batch of s1 took over 12 ms then, so the silence was not one long batch.

In the third run, 1,408 batches of s1 used over 4 ms of CPU time, and at most 9.6 ms. In 1,298 of them the foreground tasks alone
exceeded 4 ms, and in 8 `read_tunnel` did. All other switches together had 3 such batches.
In the second run, four batches of s1 used 17 to 18 ms. Their phases were not recorded.

## Guesses that the trace does not support

| Guess | Result |
|---|---|
| A full receive buffer makes paths lossy, which causes transfers. | No path became `kDegraded`, even with a small buffer. The rate was lower than on the idle machine. |
| A restoration stalls the planned primary, which is deposed again. | Three pauses of 150 ms each caused one election and one restoration per vswitch, and no further change. |

The NAT's restorations came 2.07 to 2.12 s after the end of each pause. The period of 2.1 s therefore matches `kRestorationDelay`,
and is no evidence of loss.

## Second trace

It timed each phase of a batch, and subtracted the time without a CPU. The load average was 40 to 100.

| Work of the primary | CPU time | Why |
|---|---|---|
| Timers | 3.4 ms in the median of 3,736 long calls, and up to 12 | A turn inserted sessions for 1 ms, and the sweep then repaid them all. A deletion costs several insertions, because its cache misses do not overlap. A step was credited with 32 deletions, but deleted a whole group of 64. |
| Reading the tunnel | 3 to 11 ms, every 1 to 2 s | Congestion control raises a window until it has 8 ms of queue. On a fast path that queue is the receiver's socket, and a thread that has not emptied it for 5 ms reads all of it. The profile of these reads had only copying and decryption. |

Both start suddenly, when a sweep begins, and they add up. Batches of 1.5 ms became 12 ms or more, against a timeout of 10 ms.
Deletions also slow down as the table grows: the long calls of the timers averaged 2.3 ms after 5 s, and 4.7 ms after 40 s. Longer runs are thus more exposed.

| One run each | CPU time of the primary's batches over 2 ms: median | Longest |
|---|---|---|
| Before | 4.8 ms | 12.6 ms; 25.7 in a longer run |
| Each batch repays the debt of the one before, and a step is credited with its deletions | 2.7 ms | 14.3 ms; 35.9 in a longer run |
| Also at most 2 MiB of queue in a window | 2.6 ms | 5.8 ms in a longer run |

Reads over 3 ms fell from 39 to none with the last change. The last run still had one deposal, on a machine where threads waited for a CPU for over 20 ms. A starved primary is meant to be replaced.

## Result

Alternating runs of `nat-overload.yaml` on 32 idle cores. A limit of 95 s interrupted the first run of 4c506b77.

| | 8e885e3a | 4c506b77 |
|---|---|---|
| Elections | 10, 2, 16 | unknown, 0, 0 |
| The bystanders' worst p99 of a second, ms | 15.5, 12.3, 16.5 | unknown, 10.7, 5.4 |
| `control_max`, ms | 42, 16, 46 | unknown, 10, 14 |
| Million packets per second of the whole run | 0.72, 0.83, 0.72 | unknown, 0.79, 0.66 |

## Wrong guesses

- **A probe can wait for two batches**, so acknowledgements should precede the foreground tasks. In virtual time, sudden batches of 9 ms cause no election:
  a primary waits for its commit after a long turn, and answers meanwhile. Not built.
- **Unguarded functions escape the turn's limit.** Every call is guarded. The timers ran after the last check of the limit.

Counting any datagram as proof of liveness would hide one-way cuts.

## The run without a verdict

It did not hang. The lab keeps the traffic running after the last move until the delay has returned, which under overload it never does, and then for its control windows.
It then waits for the backlog, of up to 1 GiB. One traced run sent for 55 s, drained for 74 s and passed. Another sent for 78 s.
A backlog now ends the traffic once the recovery timeout of 30 s has passed.
