# GW-9: an aborted stream move dropped the client's backlog as `rate_limit`

**Found by** a model tester of gateways.

**Symptom.** A tenant at half of its contracted rate lost about 7,400 of 30,400 packets when the target was killed.

**Cause.** The gateway stopped the client for 2 s, and then policed what it had to queue with a burst of 0.25 s.

**Fix.** `IngressPolicer` credits the contracted rate for the part of a pause that the burst does not cover, at the source and at the target of a move.
The credit expires 10 s after a catch-up as long as the pause.

**Test.** `PausedIngressTest.TheBacklogOfAnAbortedMoveIsNotRateLimited`.
