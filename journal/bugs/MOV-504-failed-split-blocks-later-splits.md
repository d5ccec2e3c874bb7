# MOV-504: one failed split of a NAT blocks all later ones

**Found by** a model tester of shards. Subscribers had mappings on a removed address and on the present pool, so a split failed as documented. After the former mappings had ended, each further split failed too.

**Cause.** The failed split had stored a steering exception for the removed address's bucket, and no exception could be replaced.

**Fix.** The first attempt of each transfer may replace a subscriber's exception. A later attempt may not: the same subscriber then uses addresses on both sides, and replacing would repeat the copy without end.
The controller keeps the first attempt in memory, so its failover costs one more copy at most. It also refuses exceptions that would leave a bucket without a pool address.

**Cost.** None.

**Test.** `ReshardingTest.ASplitReplacesTheSteeringExceptionOfAFailedOne` replaces the expected failure, and covers the failure too.
