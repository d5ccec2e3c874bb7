# GW-46: a full queue behind a narrow uplink prevented a gateway's drain

**Fixed.** A model tester of takeovers found it. It was a regression from the fix of [MOV-5](MOV-5-moves-drop-backlog.md).

**Symptom.** A vswitch moved during a 14 MB burst, which filled the reserve of an ingress queue behind a 1 Mbit/s uplink. The gateway's drain then failed after 10 s with
"a queue of the slice has no room", in 2 of 2 runs, although the standby had a fast uplink. No packet was lost. 7ed4113 drained in 0.1 s, but dropped 5,764 packets of the burst.

**Cause.** A queue took its whole size for bytes that moves had added, although a burst during one move fills the reserve too. It then postponed every move, of vswitches as well.

| Option | Verdict |
|---|---|
| Undo the wait, or exempt the source's own queue | Repeated moves overflow the queue. |
| Notices with each queue's free space and arrival rate | An earlier guess. Moves would use up the room that the tenant's own bursts need. |
| A larger reserve for each move | The next burst fills that one too. |
| **A separate extension, charged with the measured cost of the moves** | Chosen, and the only one built. |

**Fix.** A full queue postpones moves for 2 s, plus the 1 s of a notice, and measures its drain rate (`MoveCostMeter`). The next move extends the reserve by the queue's limit.
While a move is recent, the queue counts how much less has drained than at that rate. It postpones moves again when that reaches half of the extension, or an eighth if the queue has grown by as much.
With an eighth alone, a second move waited in 4 of 20 seeds. With half alone, 6 of 24 seeds of MOV-5's test exceeded its delay limit.
Handoffs and restarts in place pass the count on, with 250 ms of the rate added for their own pause. The tester's drain then took 2.1 s, and all 10,615 packets arrived.

Some limit must remain: if packets arrive as fast as they drain, each pause adds bytes for good, and memory is finite.

**Cost.** A queue can hold five times its limit instead of four. A target of 0.2.0 has neither the reserve nor the extension.
The rate is a maximum, so uneven draining overstates the cost. Behind a saturated 20 Mbit/s link, a second move still waited in 1 of 24 seeds, so the test makes one.

**Tests.** `FullQueueTest.*` and `LastingBacklog.PermitsMovesAfterABurstHasFilledItsReserve` fail if a full queue always postpones moves. MOV-5's tests pass unchanged.
