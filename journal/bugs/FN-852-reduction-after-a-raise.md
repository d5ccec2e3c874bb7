# FN-850 to FN-852: a timeout that is raised and lowered again

**Found by** a model tester of [FN-840](FN-840-timeout-changes-compound.md)'s fix, which caused them.

| ID | Steps | Result | Cause |
|---|---|---|---|
| FN-852 | `limits.flows` is 100. `udp_s` goes 3, 600, and back to 3 after 7 s. | 20 s later no flow is listed, but 100 of 100 new flows drop as `table_full`, in all four functions. | The sweep keeps the extended deadline as its group's earliest. |
| FN-851 | `udp_s` goes 5 and 600, the vswitch splits, and it returns to 5. | 12 s later, 49 of 100 replies pass. | The new shard stores the extended deadline as the entry's own. |
| FN-850 | A NAT with two shards goes 600, 3 and 600, while one primary pauses for 0.15 s during the raise. A merge and a reduction to 3 follow. | 49 of 100 entries expire early. | `import_deadline` stores less than the entry's own deadline if the target recorded the raise later. |

**Cause.** FN-840's fix let a reduction take back a raise, and changed the manual to say so. The sweep and the transfers both rely on a deadline that does not fall.

**Which rule is right.** Since 0.3.0 the manual has said that a lowered timeout applies from an entry's next packet on, so that rule is back. In FN-852's steps the 100 flows now stay listed, pass their replies
and fill the table for 600 s, like flows that sent a packet during the raise. In FN-851's, all 100 replies pass.

**Fix.** The record of a raise holds the longest timeout since, so an extension no longer depends on the configuration. A reduction sets the record's `limit`: the deadlines that new packets produce are not extended.
A transfer sends the stored and the extended deadline. Its target lowers the stored one only where no later change can end the entry early.

**Rejected on paper.** Keeping the take-back needs the original deadline in a new shard. Its clock starts at zero, and cannot express one that has passed. Rewriting all entries is the failed attempt of [FN-44](FN-44-raised-timeout-skips-idle-entries.md).

**What cannot be exact.** After 10, 100 and at once 5, an entry with 5 s left is either new, or was idle for 5 s and is due 95 s. Both have the same bytes. They count as new, since the opposite
would keep a firewall open for a timeout that was never in force for that flow. The manual lists this case.

**What failed.** The model test found three ways in which an expired entry returned: a raise in the very tick of a record's end, and two kinds of transfer before the sweep had deleted it.
The first version also lowered only deadlines that had passed. An entry that went to a new shard and back then counted from the raise, which `ShardEquivalenceTest` showed. The target now also lowers one that is
clearly from before the raise. That can end an entry before the timeout of its last packet only after a reduction, a raise that the target records over 1 s late, a split, a merge and a further reduction, all within the lowered timeout.

**Cost.** An extended entry has 4 bytes more in a transfer, in a kind of record that only feature level 4 sends. A list holds 32 raises in 644 bytes.

**Test.** `TimeoutModelTest.*` has the three cases, and compares seeded random updates, packets, splits and merges with a model of the manual. All but the test of 40 raises fail without the fix.
Each function also passed 1,500 unsharded and 700 sharded seeds once.
`test_idle_flows_keep_a_reverted_raise_in_a_new_shard` repeats FN-851 on real processes, and fails without the fix.
