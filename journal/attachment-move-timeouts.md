# No timeout in an attachment's move may lose a packet

**Problem.** A planned move gave up on the other gateway after 1 or 2 s, and dropped what that gateway held. The simulator
hid it: any gateway impairment of 800 ms during a move opened a fault window for the whole slice.

| Timeout | Loss |
|---|---|
| The target held a floating address's frames for 1 s after the last query. | Those frames |
| The source aborted after 2 s without an answer, counting its own pauses. | The same frames |
| The source abandoned an unconfirmed handoff after 1 s, which caused a takeover. | Both directions of the link |
| The target skipped the source's ingress after 1 s without a path to it. | A backlog that the source was still sending |

Scripted runs of the old code failed for a floating address under a cut without a relay, and under a pause of both gateways.
`model/attachment_move.pml` has a counterexample for each row.

## Options

A crash cannot be told from a pause, so something must eventually give up on a gateway. Rejected options were not built.

| Option | Verdict |
|---|---|
| Wait for ever | A crash during a move would cut the tenant off until the machine returns. |
| Copy all ingress before the handoff | Removes only the last row, and adds a round trip to every move. |
| Commit the handoff in the vswitch's log, so that it can be voided | Adds a commit to every move, and only shifts the instant from which the target is the active gateway. |
| Return held frames to the source on an abort | The source must hold its own frames meanwhile, which is a second move. |
| An ordinary takeover in each case | The link's reset would discard the backlog of the gateway that survives. |
| **The vswitch's verdict replaces each timeout** | Chosen. A gateway is given up only when the primary cannot reach it either, as in any takeover, and the controller reports one. The link is reset only if the target may have delivered packets. |

The cost: a target that is paused for over 550 ms while the tenant sends to it loses those frames, which would have arrived without the move.

## Further faults

| Fault | Found by | Correction |
|---|---|---|
| A takeover from the target discarded the source's backlog: 2,210 packets in a scripted run. | The corrected checker | The takeover waits until the source has sent it. |
| A resumed gateway could act on an old query or handoff, and announce the address. | Reading the code. The simulated underlay compared views, which no real one does. | Announcements need a lease. |
| Held frames overflowed the queue when they joined the source's backlog. | A second exemption, in the simulated tenant | They are admitted on arrival. |
| The target counted committed packets against its queue until the first acknowledgement. | `P2.early_overflow` in 2 of 1,500 seeds, one of them 60 ms after a handoff | The handoff carries the committed offset. |
| Frames that waited for a neighbor were dropped, and only 25 neighbors moved. | The manual said so. | The handoff has as many parts as the neighbor cache needs. |

## Wrong guesses

- The first test of the last timeout cut the path just after the handoff, and passed with the verdict's condition removed.
  The backlog was freed within 0.9 s, before any verdict. It now stalls behind a paused vswitch, and a mutant checks the test.
- Repeated requests do not make a path suspect. A verdict could take over 2 s until both ends asked for probes.
