# FN-860: late replies reach other subscribers after a load balancer is renamed

**Found by** a model tester of [FN-604](FN-604-balancer-drops-direct-replies.md)'s fix, as a lead. A unit test behind a NAT confirmed it.

**Cause.** A renamed function has another ID and empty tables, but its vswitch has not lost its state. So the new balancer had no holds, and did not hold the whole range either.

**Fix.** If one update removes a load balancer and adds another, every replica gives the new one its predecessor's backends, and says whether that held a port. The primary then holds the whole range for those backends.
It does so together with the creation of the backends' records, so a successor does not repeat it.

**Limits.** A balancer that is removed, or whose vswitch is renamed, has no successor, and its backends' replies pass unchanged.

**Cost.** FN-604's drops last for `udp_s` plus an hour after the rename of a balancer that held a port.

**Test.** `ConflictingPortTest.LateRepliesReachNobodyAfterTheBalancerIsRenamed` and `DirectFlowTest.ARenamedBalancerHoldsAllPortsOnlyWhileItsPredecessorWouldHoldOne` fail without the fix.
