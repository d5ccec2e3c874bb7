# FN-531: new flows delete the sessions of waiting packets

**Found by** a model tester of suspected losses.

**How it showed.** At 150,000 new flows per second, all 16,585 replies that waited before a NAT were dropped as `nat_no_mapping`.

**Cause.** The store overrode the watermark after two periods of 2^20 insertions, whatever memory was free.

**Fix.** It does so only while the switch is over its memory capacity. A slice's limits already reclaim overdue entries.

**Cost.** Behind a lasting wait, tables grow to the slice's limits.

**Test.** `StateStoreTest.AHeldWatermarkKeepsAllOverdueEntriesWhileMemoryIsFree` fails without the fix. The former test of the bound keeps its numbers, with an allocator that is over its capacity.
