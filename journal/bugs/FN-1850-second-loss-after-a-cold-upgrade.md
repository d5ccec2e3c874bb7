# FN-1850: a second loss after a cold upgrade reused the first generation's ports

**Found by** a model tester of [port claims](../port-ownership.md), before their release. After a cold upgrade from 0.3.1 and a further loss of state, 149 of 2,000 flows got ports of the first generation.

**Cause.** A loss below feature level 5 leaves no quarantine. Its successor only started at the other end, and claimed only its own ports, so the next successor returned to the first end.

**Fix.** A NAT that has no quarantine after a loss assumes that its predecessor used level 4's range for that number of losses. It avoids that range, and adds it to its claim.

**Cost.** Such a NAT has 32,256 ports per address for its recovery period.

**Tests.** `NatQuarantineTest.AClaimCoversAPredecessorThatHadNone` and `WithoutClaimsTwoLossesReuseNoPortOfALightLoad`. The tester's test on real processes failed before, and passes with and without the finalization.
