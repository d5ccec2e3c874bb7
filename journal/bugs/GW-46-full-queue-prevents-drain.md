# GW-46: a full queue behind a narrow uplink prevents a gateway's drain (open)

**Found by** a model tester of takeovers. It is a regression from the fix of MOV-5.

**Symptom.** A vswitch moved during a 14 MB burst, which filled the reserve of an ingress queue behind a 1 Mbit/s uplink. The gateway's drain then failed after 10 s with
"a queue of the slice has no room", in 2 of 2 runs, although the standby had a fast uplink. No packet was lost. 7ed4113 drained in 0.1 s, but dropped 5,764 packets of the burst.

**Cause.** `AttachmentMove::wait_for_target` waits for every full queue of the slice, including the source's own.

**Not fixed.** No attempt was built. These options were rejected from the source:

| Option | Objection |
|---|---|
| Undo the wait | Planned moves lose packets again, which is worse. |
| Exempt the source's own queue | The target inherits that queue and the packets of the pause, so repeated moves overflow it. |
| Exempt it once per backlog | A `MoveNotice` does not name its queue, and neighbors return it, so the source cannot tell whether another queue is full too. |

A fix needs notices that carry each queue's free space and arrival rate.

**Test.** `GatewayFaultTest.KnownBugAFullQueueBehindANarrowUplinkPreventsAMove` is an expected failure.
