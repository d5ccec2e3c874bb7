# FN-14: affinity selects an unhealthy backend

**Found by** a model tester of tenant functions.

**How it showed.** 20 of 20 clients reached a backend that had passed fewer than `rise` checks.

**Cause.** Affinity tested whether flows had ended, which one success clears.

**Fix.** An unhealthy backend keeps its clients only if other flows would get an unhealthy one too.

**Cost.** None known.

**Test.** `LoadBalancerTest.AffinityAvoidsAnUnhealthyBackendThatHasPassedOneCheck`.
