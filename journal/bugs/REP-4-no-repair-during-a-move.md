# REP-4: a member that fails during a move is not replaced

**Found by** three model testers: of the clients' record, of replication and of operations.

**How it showed.** During a long copy, a member outside the new set restarted and was not replaced. A second restart 20 s later raised `StateLost`.

**Cause.** No repair started while a move was started or queued, and a move watched only its pending members and snapshot sources.

**Fix.** `preempt_move` ends the move's attempt and starts an uncapped repair in one transaction, if the move is capped, leads to another site or waits for other moves.
Any other move copies as fast as a repair, and continues. A machine on which a copy has already failed justifies no preemption, or failing repairs would keep the move from ever ending.

**Cost.** The move copies again, and uses one of its three attempts.

**Tests.** The four `ProtectionTest.MemberIsReplaced*` cases fail without the fix. On real processes, the vswitch was unprotected for 0.3 s instead of over 30 s.

**A second bug.** The extra store writes of [REP-9](REP-9-cut-off-controller-acts-alone.md) changed the simulator's random draws, and `Retention.AdjacentSuccessorsFreeTheirLinkInBothDirections` failed, for 1 seed of 30.
A log stream of 57 KB lost most of each burst on a narrow link for 1.1 s, because a round below 64 KiB counted as too light to reduce the window. The first guess, that an idle period erased the loss, changed nothing.
A loss of 32 KiB now always counts.
