# GW-502: a lower limit stopped a slice with lanes

**Found by** a model tester of gateway groups.

**Symptom.** After `apply` lowered `packets_per_s`, no packet passed for about 5 s.

**Cause.** A lane's unshared usage, up to 10 ms of the former rate, survived the update. The other lanes took it from their new buckets, whose debt had no bound.

**Fix.** The policer holds the unshared usage, and clears it with the limits. The debt is at most one burst for each other lane, which is what simultaneous bursts can cause. A bound of one burst would let eight lanes admit four times the rate.

A timer that shared any usage after 100 ms was tried and removed. With it, `VxlanLanes.KilledGatewayDisturbsOnlyItsFlows` failed; the cause was not found.

**Cost.** None. A lane that still has the former limit, as without a controller, can stop the others for 0.4 s for each other lane with one report.

**Test.** `LaneRateTest.UsageUnderAFormerLimitIsNotShared` and `DebtIsAtMostOneBurstForEachOtherLane`.
