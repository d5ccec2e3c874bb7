# FN-15: NAT and load balancer entries outlast the documented bound (open)

**Found by** a model tester of tenant functions.

**How it showed.** Entries matched 0.8 s after a timeout of 48 s.

**Cause.** Like the firewall, they round deadlines up by 1/32 of the timeout, which the manual allows only there.

**Attempt.** Deadlines of at most two ticks' slack made the tester's script pass; see
[the patch](../alternatives/exact-deadlines.patch). An active flow then replicates two entries every 134 ms instead of 32 times per
timeout. That added 3% to the log of `RepairProgress.FollowerOverItsCapacityKeepsTheLogForASlowBackup` and 23 ms to its stall, which is
within 1 ms of the liveness limit without the patch. The test failed, so the patch is not applied.

**Test.** `FunctionKnownBug.NatAndLoadBalancerEntriesExpireLate`, an expected failure.

That stall is the transfer of the test's own log: the WAN carried 6.73 MB at 2.5 MB/s, and so was busy for 2.69 of 2.75 s.
The patch also fails `RepairProgress.LargeCopyCostsAnotherSliceNoPacket`, where a packet waits for 36 s. The repair takes about 30 s with
or without it. Probably the longer log leaves packets of the set-up uncommitted at the crash, and they wait for that repair (inferred).
