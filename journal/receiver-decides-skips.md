# The receiver decides when to skip

## Problem

After a handoff the source still holds the last outputs of its epoch. If it dies, the link stalls at
that gap. The first design had the target log a `Skip` when the source is lost, which needs the target
to judge the source, and to track a chain of predecessors after quick moves from A to B to C. The
target's view can also be wrong: the source may be cut off from it and still reach the receiver.

## Decision

Every new primary tells each receiver its *floor*, the lowest offset that it can supply, and repeats
that until the receiver is past it. The receiver sees all senders of the link, so it skips only when no
former sender has mentioned the gap for the stated wait. The skip itself is committed as an ordinary
advance of the receiver's input cursor. Failover and handoff then share one mechanism and differ only
in the wait.

Three details are needed for safety:

- The floor is announced only after the epoch's first record commits. Before that, a later recovery
  could choose a shorter log and reuse the skipped offsets for other packets.
- The wait advances only when a floor message arrives, and needs three of them. A receiver that was
  itself paused therefore cannot wake up and skip before it has read its socket.
- A source that gets no acknowledgement sends every second probe through its successor. Without this, a
  cut between source and receiver at the moment of a planned move would lose packets although no
  machine failed. The first version detoured only the data, and its test cut only one direction. A
  system test that cut both lost 3,759 packets: no acknowledgement came back, so the source sent nothing
  beyond its probes. Acknowledgements now return the way that the data came.

## How long to wait

The first rule had two timers, chosen once when the primary started: 1.5 ms after a failover, and 400 ms
after a handoff. `move-storm` lost packets on overloaded cores, and the audit lost 90,942 in one recovery.
Node tests then reproduced each of these:

| Sequence | Lost, old rule | Now |
|---|---|---|
| The source stalls for 1.5 s after its handoff. | 6 packets | 0 |
| The source stalls, and the target fails over. The failover's 1.5 ms covered the source's range too. | 6 | 0 |
| A deposed primary sends a backlog of 10,000 packets at a 10 ms RTT and 10% loss. One lost probe is a longer silence than the wait. | 7,273, 0, 0, 0 and 2 in five seeds | 0 |
| The source dies, and the link's retention is under 400 ms of its traffic. | 6 skipped and 1,018 as `queue_full` | 10 at most |

The wait now follows the controller's verdict. `Placement.lost_replica_ids` names the former primaries that
a recovery deposed, and the wait is short only while every other one has been cleaned up. It is recomputed
at each update, so a source that restarts ends the wait at once.

- **Why 2 s and not for ever.** The controller gives up on a silent switch only after 60 s, and not at all
  without a quorum. A source that really dies in the instant after its handoff stalls a busy link for 2 s.
- **Why the queue bounds the wait.** Retention is 0.5 s at the contracted rate. A longer wait at that rate
  would drop far more at the tail than the gap holds.
- **Why the receiver adds its own evidence.** Only it hears a deposed primary that the controller cannot. A
  sender that it has heard after the Skip gets 400 ms. Giving that to any sender heard recently was
  rejected: a 15 ms stall of the receiver would turn a 50 ms failover into a 450 ms one. The rule for
  that case is continuous, 25 ms since the last progress, which a real failure's detection has always used up.
- **Only new bytes count as life.** A primary that can send but not receive repeats its oldest segment for
  ever. Under the old rule that restarted the wait, if the receiver had any later segment from it.

The audit's loss had a second possible cause, which fits its 0.7 s better. Cleanup stops waiting for a
switch that has been unreachable for 60 s, and the deposed primary had been so for 265 s. It was
removed in the step after the recovery, and freed its backlog when it reconnected.
`PrimaryThatIsDeposedAfterALongPartitionHasTimeToDeliverItsOutputs` reproduces the removal. The 60 s now
start at the recovery. Which of the two causes acted in that run is not known.

The simulator used to excuse the loss of a source's outputs after an impairment of 30 ms. It now needs 1 s.

Skips are counted as gaps and bytes. A count of packets would need one more cursor in every log record, and
in every Skip.

## Rejected: lossless failover by replay

Keeping each input until its output is acknowledged, and replaying it on the new primary, would make a
crash lose nothing. It needs backups to hold records unapplied, functions to be replayable, and
retention to span the whole path instead of one hop. Not built. [Light links](output-copies.md) are lossless by another method.
