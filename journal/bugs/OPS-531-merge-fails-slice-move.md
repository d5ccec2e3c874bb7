# OPS-531: a merge made a move of the whole slice fail

**Found by** a model tester of answers. The command exited with "the shard was removed", and no shard moved.

**Cause.** The aborted move of the removed shard stopped the other moves of its operation.

**Fix.** The operation ignores the move of a shard that a merge has removed, unless it names only that shard.

**Cost.** None.

**Test.** `MergeDuringMoveTest.*`.
