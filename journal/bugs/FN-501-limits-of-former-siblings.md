# FN-501: a former primary counts the flows of deleted shards

**Found by** a model tester of shards.

**How it showed.** Shard 0 moved to a backup, `sharding` was removed, and the vswitch moved back. With 600 of 1,000 flows, it dropped all 300 new ones as `table_full`.

**Cause.** Only a shard's primary calls `FlowLimiter::share_limits()`, and its last results stayed in that replica: the siblings' flows and memory, and its part of the rate of new flows.
A NAT kept the siblings' held ports in the same way (inferred).

**Fix.** A configuration without a shard resets all four on every replica. A policer already restored its rates. **Cost:** none.

**Tests.** `ShardingRemovalTest.*`, for the flows, the memory and the rate.
