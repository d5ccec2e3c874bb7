# FN-711: a recovered shard lists another shard's flows

**Found by** a model's review of the manual, which stated it as a limit. It was not reproduced on real processes.

**Cause.** A backup from before a split has the entries of buckets that have left since. A scan omitted the entries of other shards only during a transfer.

**Fix.** After a loss of state, it always omits them. Without a loss it does not, since it would hide the counts of [FN-503](FN-503-static-mapping-change-parts-flows.md)'s remainder.

**Second fix.** The entries still counted toward `limits.flows` until they expired. A replica that applies the rise of the generation now erases them in a paced scan, outside transfers.
It scans again if it learns of other buckets without a transfer. Other replicas never do, so an outdated shard map can cost entries only in tables that were already declared lost.
If all replicas that applied the rise fail or move within the scan, the rest of those entries stay until they expire.

**Rejected on paper.** Subtracting a count of foreign entries: it is wrong as soon as they expire, and a NAT subtracts the counts of two tables.

**What failed.** The simulator's `ShardChecker` uses the same scan, so the fix hid foreign entries from it, and the mutant `keep_entries_after_state_loss` survived. The checker now scans without that filter.

**Cost.** A scan of a recovered shard computes each entry's bucket.

**Test.** `TransferredStateTest.ARecoveredShardListsNoFlowsOfItsFormerBuckets` fails without the first fix, and the simulator's `OutdatedShardLog.LosesTheEntriesOfItsFormerBuckets` without the second.
