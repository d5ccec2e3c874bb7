# OPS-310: a consolidation left idle shards (fixed)

**Symptom.** After `hot-tenant` had returned to 0.5M packets/s, which one shard had carried at the start, its consolidation merged eight shards into four.

**Cause.** The merge added the shards' CPU loads. Most of a light shard's load is the fixed cost of its batches, which a merge does not add but removes.
The load measure left out 50 µs of each batch, which covers three peers and not the ten of a shard between lanes.

**First fix.** The measure [leaves out a fixed cost for each send](../cpu-load-measure.md), and a consolidation merges again after the loads have been measured anew.
I expected that to suffice. Three runs on an idle 32-core AMD EPYC virtual machine all ended with two shards:

| Shards | Packets/s of each | CPU load of each | Sum |
|---|---|---|---|
| 7 or 8 | 0.06 to 0.07M | 7 to 9% | 56 to 72% |
| 2 | 0.25M | 22 to 33% | 44 to 66% |
| 1 | 0.5M | 29 to 40% | |
| 1 | 1.04M | 48 to 58% | |

A merge may leave 35%, so no sum reaches one shard.

**Second fix.** Each controller remembers what a packet cost when a shard last took half a thread, here about 0.55 µs. A merge expects the present rate at that cost, here 27%.
The packets may have become more expensive since, so the sum still bounds the merge, at 84% of a thread. If a split then reverses it, the cost is measured again.

| Rejected | Why |
|---|---|
| A higher threshold for merges | It removes the margin against oscillation for loads that do add up. |
| Fitting the fixed cost in the switch | Batches of a steady load hardly vary in size, and preemption dominates their duration. Not built. |
| The cost in the slice's record | It would survive a restart of all controllers, which now falls back to the sum and may leave a shard too many. |

**The second fix has not been run at full size.** It rests on the table above and on fake switches.

**Cost.** A merged shard can exceed the 50% that the merge expected: up to 57% in the table. A consolidation takes at least 4 s longer for each further merge.

**Tests.** `ScalingTest.ConsolidationMergesUntilTheFixedCostsOfShardsAreGone`, `MergeExpectsThePacketCostOfABusyShard`, `MergeCannotSaturateAShardWhosePacketsHaveBecomeExpensive` and `BusyTimeMeter.*`.
