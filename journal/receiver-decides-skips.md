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

## Rejected: lossless failover

Keeping each input until its output is acknowledged, and replaying it on the new primary, would make a
crash lose nothing. It needs backups to hold records unapplied, functions to be replayable, and
retention to span the whole path instead of one hop. Not built.
