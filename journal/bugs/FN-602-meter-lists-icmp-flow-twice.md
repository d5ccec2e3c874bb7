# FN-602: after a split, a meter lists an ICMP flow twice (partly fixed)

**Found by** a model tester of the core. 32 hosts sent ICMP other than echoes before and after `zinnia split`. The meter listed 47 flows instead of
32: 17 of 40 packets, and 30 of 20. The sum was right.

**Cause.** `Meter::get_entry_scope` gives these entries `kShardScope`, so they stay in the source while their packets go to the target.

**Fix.** From feature level 4 on, the shard that has the bucket of such an entry's addresses marks its key, and a marked entry transfers with that bucket. An error that arrives in another shard, because it quotes a flow of that shard,
has an unmarked entry, which stays there. See [FN-801 and FN-803](FN-801-merge-repeats-or-loses-icmp-counts.md) for the first version.

**What remains.** The errors of one router to one host are listed once for each shard whose flows they quote, with the right sum. Adding them up needs all pages of a scan, so the CLI could do it only for a complete listing, and the API never.
A sibling record that sends each count to the shard of the error's addresses was rejected on paper: the count would appear after its packet, and that shard could not refuse the packet at `limits.flows`.

**Cost.** A comparison of the protocol for each packet, not measured.

**Test.** `SplitMeter.ListsAnIcmpFlowOnce`, the former expected failure. `RouterErrorsTest.KnownBugEachShardListsThem` shows the remainder.
