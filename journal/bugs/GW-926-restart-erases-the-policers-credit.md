# GW-926: a restart in place erased the ingress policer's credit

**Found by** a model tester of clients. A gateway restarted in place while a client held frames for a new lane, and then dropped 3,317 of 21,324 conforming frames as `rate_limit`.

**Cause.** The saved state had none of the policer's credits, as in [GW-925](GW-925-update-erases-the-policers-credit.md).

**Fix.** It has them, with their expiry and the start of the lane change.

**Cost.** A few bytes for each attachment. Release 0.3.0 ignores them, and saves none.

**Test.** `RestartedPolicerTest` uses the new functions, so only the tester's script ran without the fix.
