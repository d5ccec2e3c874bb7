# OPS-520: a flow scan omitted or repeated flows when another vswitch split or merged

**Found by** a model tester of answers and one of shards. Of 4,000 flows, 1,053 were omitted or 953 repeated, with exit code 0.

**Cause.** The cursor held an index into all shards of the slice, and its tag covered only the scanned vswitch.

**Fix.** The index counts only the scanned shards that own buckets. That list changes only with a steering version, the removal of `sharding` or the list of vswitches, and the tag covers all three. A tag of zero no longer disables the check.

**Cost.** The tag has 10 bits, so one in 1,024 changes of the list of vswitches goes unnoticed. A cursor of an earlier controller is refused, and its scan must start again.

**Test.** `test_a_scan_continues_across_a_resharding_of_another_vswitch`, which omitted 149 of 600 flows before the fix.
