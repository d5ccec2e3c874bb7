# FN-602: after a split, a meter lists an ICMP flow twice (open)

**Found by** a model tester of the core. 32 hosts sent ICMP other than echoes before and after `zinnia split`. The meter listed 47 flows instead of
32: 17 of 40 packets, and 30 of 20. The sum was right.

**Cause.** `Meter::get_entry_scope` gives these entries `kShardScope`, so they stay in the source while their packets go to the target.

**Proposed fix.** Give ICMP types that are no errors their pair's bucket. For errors, add the entries with equal keys when `flows` lists them.
