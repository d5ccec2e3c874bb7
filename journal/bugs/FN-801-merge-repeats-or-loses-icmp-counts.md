# FN-801 and FN-803: a merge repeats or loses a meter's ICMP counts

**Found by** a model tester of [FN-602](FN-602-meter-lists-icmp-flow-twice.md)'s fix, which caused both. After a merge, 32 flows had 51 entries. After a finalization and a merge, 1,109 of 1,280 packets remained.

**Cause.** That fix marked the entries that stay in their shard. The target kept its marked entries beside the imported ones, and an import overwrote an entry from level 3, which has no mark.

**Fix.** The mark is now on the entries that transfer, so no earlier entry has their key. If a shard has both entries of a flow, `flows` lists their sum once, and the next packet merges them.

**Cost.** Until that packet, the flow counts twice toward `limits.flows`. Each ICMP packet other than an echo takes a second lookup.

**Test.** `RouterErrorsTest.AMergeAddsTheirCountsAlsoAfterAnUpgrade` fails without the fix.
