# OPS-526: `apply --wait` succeeded while the shard count was outside the new limits

**Found by** a model tester of answers and one of shards. An update lowered `max_shards` to 2 during a split into 4, and the command returned at once.

**Cause.** The health compared only the running operation's former count with the limits.

**Fix.** It compares both counts.

**Cost.** None.

**Test.** `ConcurrentReshardingTest.ASplitBeyondTheNewMaximumIsNotProtected`.
