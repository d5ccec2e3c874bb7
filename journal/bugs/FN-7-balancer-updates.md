# FN-7: load balancer updates end the flows of unchanged backends

**Found by** a model tester of tenant functions.

**How it showed.** A new `interval_s` moved 14 of 20 flows, and a new backend 20 of 20 while no backend answered checks.

**Cause.** A check failed when the round number changed. A backend that was never checked counted as proof that checks
work.

**Fix.** A check fails at the end of a round that is at least 0.9 intervals after it was sent. Only a healthy backend is
proof.

**Cost.** A check that leaves late in its round fails one interval later. Sending times are not replicated, so a new
primary derives them from the round number.

**Test.** `LoadBalancerTest.ANewIntervalDoesNotFailAnOutstandingCheck` and `ANewBackendDoesNotProveThatChecksWork`.
