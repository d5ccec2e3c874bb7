# When to seal

## Problem

A suspicion says that one switch gets no answer from another. It does not say which of them is
broken. Sealing is always safe, but it pauses traffic, and promoting the wrong side causes an outage.

## Options

These were compared by reasoning; the chosen one is tested with scripted reports.

| Option | Drawback |
|---|---|
| Wait for two reporters | With traffic in one direction only one gateway has unacknowledged data, so the second report would come from a slow idle probe. |
| Ask the primary first, then seal | Adds a round trip and a timeout before the seal. |
| Seal on every suspicion | An isolated reporter seals for ever. |
| Seal once per suspicion, keep a primary that answers | A false suspicion costs two transactions of pause. Chosen. |

The seal doubles as the question to the primary. In virtual time, with 1 ms per message and
transaction, the new set is recorded within 8 ms of the suspicion, 3 ms of which wait for the
primary. Real failover time has not been measured here.

Two refinements handle partitions:

- A mutual suspicion proves that both switches run, so it triggers no seal by itself. An isolated
  backup is then replaced by an ordinary handoff.
- A primary that reaches the controllers but no backup would always win, since it answers and has
  the longest log. If a sender is cut off from it too, its answer is ignored. That is safe because it
  equals a lost answer: the quorum rules must hold without it. Paused backups report nothing, so
  they never cause this.

A primary without backups commits nothing. It is recorded while others may still answer only if a
spare exists; otherwise the recovery would discard copies and gain nothing.

## Checks

Each of these deliberate faults made at least one test fail: accepting one backup of two, ignoring
the pending set, ignoring the base position, and aborting without the source.

## A primary that cannot reach a sender

The reports cannot tell this from an isolated sender, because backups do not probe senders, and
moving on suspicion alone would move the primary back and forth. The target of a move does probe
them. So the controller starts a move to a backup, which copies nothing, and arms it only if the
target suspects no sender after 1.5 s. Each such move strictly improves the paths.

[failure-policy-under-load.md](failure-policy-under-load.md) records later changes to this policy.
[evidence-for-a-failover.md](evidence-for-a-failover.md) replaces the 3 ms wait for the primary.
