# GW-26: a gateway's pause dropped a conforming tenant's frames as `rate_limit`

**Found by** a model tester of the fabric's edge.

**Symptom.** A client at 60% of its contracted rate lost 1,733 of 15,011 frames after a 1 s pause of its only gateway.

**Cause.** That of [GW-9](GW-9-aborted-move-drops-client-backlog.md): the gateway charged the tenant for its own pause.

**Fix.** A node that runs later than its deadline credits the time since its last poll in the same way.

**Test.** `PausedIngressTest.TheBacklogOfAStallIsNotRateLimitedButALaterBurstIs`.
