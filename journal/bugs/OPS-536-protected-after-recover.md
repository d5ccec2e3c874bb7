# OPS-536: a slice was `protected` on stopped replicas just after `recover`

**Found by** a model tester of leads, after `SiteLossTest` had failed on it now and then. All replicas stopped silently, and `recover` followed within
the silence timeout. For the one store commit until the fence, 1 to 5 of 30 slices were `protected`.

**Cause.** `diagnose_vswitch` judged by the replicas' last reports, and ignored the accepted loss of state.

**Fix.** Such a vswitch is `unavailable` from the request on.

**Test.** `RecoveryTest.StoppedReplicasAreNotProtectedAfterAForcedRecovery`.
