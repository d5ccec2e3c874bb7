# GW-1404: a pause's credit outlasts a lowered limit (open)

**Found by** a model tester of GW-1103's fix. A gateway paused for 0.6 s, and the limit was then lowered from its default to 100 packets/s. A flood of 10,000 packets/s passed for 8.7 s.

**Cause.** `IngressPolicer::set_limits()` keeps a pause's unused credit at the former rate until it expires. That is GW-925's fix: a client may still hold frames that it could not send during the pause.

**No fix was built.** Discarding the credit would drop those frames again, and a loss is worse than ten seconds at the former rate.

**Test.** `LoweredLimitTest.KnownBugAPausesUnusedCreditOutlastsTheFormerRate` is an expected failure.
