# FN-710: a split or merge repeats a health check within its interval

**Found by** `function.transfers`, when two new tables shifted its random transfers. In `LoadBalancerTest.HealthFollowsRiseAndFall`, a backend with `rise: 2` was healthy after one interval.

**Cause.** A transferred pending check keeps the source's round number, on which its token depends. After the reply, the target took that number for an earlier round, and sent another check at once.

**Fix.** The round of the last check follows from the time at which it was sent, which every transfer now imports. **Cost:** none.

**Test.** `TransferredBalancerTest.TransfersAddNoCheckToAnInterval` fails without the fix. It was not reproduced on real processes.
