# FN-711: a recovered shard lists another shard's flows (partly fixed)

**Found by** a model's review of the manual, which stated it as a limit. It was not reproduced on real processes.

**Cause.** A backup from before a split has the entries of buckets that have left since. A scan omitted the entries of other shards only during a transfer.

**Fix.** After a loss of state, it always omits them. Without a loss it does not, since it would hide the counts of [FN-503](FN-503-static-mapping-change-parts-flows.md)'s remainder.

**What remains.** The entries count as flows, also toward `limits.flows`, until they expire. Erasing them needs proof that the recovered shard's bucket owners are current.

**What failed.** The simulator's `ShardChecker` uses the same scan, so the fix hid foreign entries from it, and the mutant `keep_entries_after_state_loss` survived. The checker now scans without that filter.

**Cost.** A scan of a recovered shard computes each entry's bucket.

**Test.** `TransferredStateTest.ARecoveredShardListsNoFlowsOfItsFormerBuckets` fails without the fix.
