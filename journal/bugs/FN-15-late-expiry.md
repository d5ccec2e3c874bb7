# FN-15: NAT and load balancer entries outlast the documented bound (open)

**Found by** a model tester of tenant functions.

**How it showed.** Entries matched 0.8 s after a timeout of 48 s.

**Cause.** Like the firewall, they round deadlines up by 1/32 of the timeout, which the manual allows only there.

**Attempt.** Deadlines of at most two ticks' slack made the tester's script pass; see
[the patch](../alternatives/exact-deadlines.patch). An active flow then replicates two entries every 134 ms instead of 32 times per
timeout. That added 3% to the log of `RepairProgress.FollowerOverItsCapacityKeepsTheLogForASlowBackup` and 23 ms to its stall, which is
within 1 ms of the liveness limit without the patch. The test failed, so the patch is not applied.

**Test.** `FunctionKnownBug.NatAndLoadBalancerEntriesExpireLate`, an expected failure.
