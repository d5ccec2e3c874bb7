# REP-20: a sibling without a majority blocks the moves of a healthy vswitch

**Found by** a model tester of the fixes of recoveries and repairs. It is a regression from the fix of REP-11.

**How it showed.** In a whole-slice move, one vswitch committed while two members of another were paused. After a cancellation, a new move of the first stayed `queued` for all of 20 s.

**Cause.** Later moves wait for the rollback, which was enqueued only when every move of the operation had finished. No timeout ends `aborting`. The journal of REP-11 wrongly assumed that a cancellation always ends the wait.

**Fix.** After a cancellation, a committed vswitch with later moves gets its rollback at once. The operation is then reversed as a whole, even if the undecided handoff turns out to have preceded the cancellation.

**Rejected.** Running the later move without the rollback: if that move failed, the vswitch would stay on the cancelled target, which was REP-11.

**Cost.** The vswitch moves back before it moves on. Without a cancellation it still waits, since the operation may yet succeed.

**Tests.** `SliceRollbackTest.LaterMoveDoesNotWaitForAnUndecidedSiblingAfterACancellation` and `SiblingThatCommitsAfterAnEarlyRollbackMovesBack` fail without the fix.
