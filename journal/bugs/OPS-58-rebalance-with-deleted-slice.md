# OPS-58: a rebalance failed because a slice was deleted

**Found by** a model tester of the controller fixes. The fix of OPS-53 had caused it.

**How it showed.** The deletion aborted the slice's return move, and the rebalance failed.

**Cause and fix.** Every aborted return was a blocker. Those of deleted endpoints no longer are.

**Cost.** None.

**Test.** `OperationResultsTest.RebalanceSucceedsIfAReturningSliceIsDeleted` fails without the fix.
