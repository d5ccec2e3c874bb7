# Elections under overload (open)

On an idle machine, three runs of `nat-overload.yaml` had 0, 8 and 21 elections ([MOV-48](arrival-times-in-the-stream.md#overload)).
This trace did not reproduce the repeated elections, so their cause is unconfirmed and no rule was changed.

## Trace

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

## Hypothesis

A saturated primary's acknowledgements can be later than the failure timeout of 10 ms. From the source:

- A turn is bounded by packets: 1,024, or 3,072 if no other slice is active. `kFunctionTimePerTurn` counts only guarded calls.
- `Node::poll` sends lone acknowledgements after the foreground tasks. A probe that arrives just after `read_tunnel` can wait for two batches.
- The stall that a switch reports is the lateness of its timers, about one batch, and the timeout is 1.5 times that.

## Candidates, not built

1. Bound every turn by time, also for unguarded functions. That would also lower the bystanders' delay, but needs a comparison on `throughput.yaml`.
2. After a long batch, send the due acknowledgements before the foreground tasks. That costs up to one datagram per peer and long batch.

Counting any datagram as proof of liveness would hide one-way cuts, and would not have prevented the election above.
The next step is the same trace on an idle machine.
