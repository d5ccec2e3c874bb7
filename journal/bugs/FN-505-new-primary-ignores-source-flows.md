# FN-505: a new primary of a split's target ignores the source's flows

**Found by** a model tester of shards. After a split and a move of the new shard, a vswitch with `limits.flows: 1000` admitted 1,498 flows.

**Cause.** Until the source's next report, the target subtracts the transferred entries from the source's count. Every replica began that at the cut-over, but only the primary read the report that ends it.

**Fix.** Each replica keeps the source's values from the cut-over, and subtracts only while the replicated value still equals them. That covers `limits.memory_bytes` and `max_held_ports` too.

**What remains (inferred).** A successor still subtracts if the source's count has returned to exactly its value before the split, until that changes.

**Cost.** None.

**Test.** `SplitTarget.ANewPrimaryCountsTheFlowsOfTheSource`, the former expected failure.
