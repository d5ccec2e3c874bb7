# FN-6: a removed backend ignores a new drain timeout

**Found by** a model tester of tenant functions.

**How it showed.** One update removed a backend and raised `drain_timeout_s` to 600, and 0 of 20 connections remained
after 4 s.

**Cause.** Only configured backends took the service's timeout.

**Fix.** Removed backends take it too, while their service exists.

**Cost.** None known.

**Test.** `LoadBalancerTest.ARemovedBackendFollowsTheDrainTimeoutOfItsService`.
