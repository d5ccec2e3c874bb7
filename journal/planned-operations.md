# Executing drains, rebalances and consolidations

**Problem.** A `move` operation writes all its moves in one transaction and lists their IDs in its
record. A consolidation of 2,048 switches has about 2,000 moves, and of 20,480 switches 20,000: three
writes each, against a limit of 2,047 per transaction.

**Options.** Only the last was built; the others were rejected from the code's existing limits.

| Option | Why not |
|---|---|
| Queue every move at the start, in several transactions | A crash leaves half an operation, and each replica re-evaluates thousands of waiting vswitches. |
| No stored plan: plan again whenever a slot is free | Planning costs 6 to 350 ms, so the cost of a move would grow with the fleet. |
| Plan and cursor in the operation's record | Arming compares that record's revision, so each dispatch would abort the arming of other moves, and would rewrite the whole plan. |
| Plan in the operation's record, cursor in one small `executor` record | Chosen. Writing it also serializes dispatches, so the limits hold whichever replica acts. |

A dispatch starts up to 128 moves in one transaction, directly in the copying phase. That makes a
planned move 2.8 transactions in the simulation, against 6 for a requested one. A move that does not
fit yet is deferred, and up to 256 may be overtaken. When nothing runs and the goal is not met, the
operation is planned again from the present state; there is no other retry logic.

**Safe to stop.** Every transaction that places a replica compares the revision of the record that
holds the cordons. A drain ends only after the watch has passed that revision, so no earlier placement
can still be unseen.

**Peak load.** Each controller already gets every load report, so each keeps the peaks, and the loss
of one costs nothing. A rolling restart would lose them all and the next consolidation would pack for
the trough, so they are also saved once a minute if one has risen by 2%.

**Standby** is a hard exclusion. Using such a switch as a last resort would have repaired a backup
sooner, but would silently make "safe to stop" false.

**Wrong guesses.**

- After a failed move the drain avoided its whole new replica set, the healthy backups included, and
  so copied a primary where a promotion was free. It now avoids only the learners.
- Continuous rebalancing checked once a second whether another operation was running. It missed one
  of 0.12 s and planned again 0.3 s later from stale load reports. Operations now wake it.

## A drain's move suppressed a rollback

The single-machine audit, run on two busy cores, found a firewall on its target after a cancelled whole-slice
move. Its record was not kept, so the cause comes from reading the code. A rollback gave way to any later move
that belonged to an operation, and a drain's move may only replace a backup. `RollbackTest` reproduced the same
result with a drain of a backup's switch, and a drain of the target left the vswitch on a third switch.
Only a `move` request now supersedes a rollback, which otherwise queues behind the planned move.
