# REP-11: a rollback races a later move

**Found by** a model tester of replication.

**How it showed.** The first of two whole-slice moves aborted after one vswitch had committed. The second succeeded with that vswitch on the source, or failed too and left it on the first target.

**Cause.** Later moves ran while the first operation was undecided, and the rollback then guessed from their records whether it was still needed.

**Fix.** A later move of a vswitch waits until the earlier operation has succeeded or has moved it back. The guess is deleted.

**Cost.** A vswitch may move back and then on again. A later request waits for a stuck whole-slice move until that is cancelled.

**Tests.** `SliceRollbackTest.LaterMoveToTheSameTargetLeavesEveryVSwitchThere` and `TwoFailedMovesLeaveEveryVSwitchOnTheSource` fail without the fix.
