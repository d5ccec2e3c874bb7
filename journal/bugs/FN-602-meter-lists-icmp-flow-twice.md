# FN-602: after a split, a meter lists an ICMP flow twice (partly fixed)

**Found by** a model tester of the core. 32 hosts sent ICMP other than echoes before and after `zinnia split`. The meter listed 47 flows instead of
32: 17 of 40 packets, and 30 of 20. The sum was right.

**Cause.** `Meter::get_entry_scope` gives these entries `kShardScope`, so they stay in the source while their packets go to the target.

**Fix.** From feature level 4 on, such an entry transfers with the bucket of its addresses. An error that arrives in another shard, because it quotes a flow of that shard, gets a key with a flag, which stays there.
No transfer therefore meets an entry with its own key. A merge adds the flagged entries to the others.

**What remains.** The errors of one router to one host are listed once for each shard whose flows they quote, with the right sum. Adding them up needs all pages of a scan.

**Cost.** A comparison of the protocol for each packet, not measured.

**Test.** `SplitMeter.ListsAnIcmpFlowOnce`, the former expected failure. `SplitMeter.KnownBugListsTheErrorsOfARouterOnceForEachShard` shows the remainder.
