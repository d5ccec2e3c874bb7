# MOV-64's regression: an update lost packets between the shards of a vswitch that stays

**How it showed.** 167 updates inserted or removed a vswitch on a link of a NAT with four shards. They lost 116 of 26,809 packets, to static mappings or hairpinned,
without a fault, and no counter rose. No release had it.

**Cause.** The fix of [MOV-64](MOV-64-packets-between-removed-shards.md) drained the sibling links of every vswitch with a closing link, and a shard keeps reading a link that it drains.
Shards apply an update at different times. The first resumed its input and passed packets to a sibling without the update, which wrote them to the former link.

**Fix.** The controller drains sibling links only if the update removes their vswitch, whose shards never resume. Otherwise each shard pauses them until it has the update,
like every link that stays. Their queued packets then continue over the new links.

**Cost.** None on the packet path. Such an update sends fewer closures.

**Test.** `ShardReplacement.DeliversThePacketsForAShardThatAppliesTheUpdateLate` lost 34 of 5,140 packets without the fix. The earlier test delayed only the sending shard,
so no receiver was behind it. The workload above now loses none of 27,600 packets in 186 updates.
