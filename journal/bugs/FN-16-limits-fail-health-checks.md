# FN-16: the new flow rate fails health checks

**Found by** a model tester of gateways.

**How it showed.** 120 new flows/s at a limit of 100 reset 36 of 40 established connections.

**Cause.** Each check is a new flow in the functions before the backends, and a refused check counted as failed.

**Fix.** Packets of timers are exempt from the rate. A check that a capacity limit, a NAT quota or a policer drops has
no result. Ignoring refusals alone would let a flood hide a dead backend.

**Cost.** A dead backend is not noticed while a full table refuses its checks. A limit in another vswitch, or a policer
that drops replies, still fails checks (inferred).

**Test.** `LoadBalancerTest.TheNewFlowRateDoesNotApplyToHealthChecks` and `ACheckThatAFullTableRefusesDoesNotFail`.
