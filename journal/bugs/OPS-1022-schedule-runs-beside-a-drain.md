# OPS-1022 and OPS-1023: scheduled runs started too early after OPS-942's fix

**Found by** a model tester of that fix. A consolidation that fell into a drain succeeded with no switch emptied, and was not repeated. A site's spread also overtook the cluster's delayed consolidation, so the site stayed packed.

**Cause.** The fix started a run whenever the same request by hand would be accepted. Its plan is final and leaves out moving vswitches, and nothing but the removed wait had ordered the two kinds of run.

**Fix.** A run waits for each drain that vacates or fills a switch of its sites. A spread waits while a consolidation of one of its sites is due.

**Cost.** None.

**Tests.** `PlanningTest.AScheduledConsolidationWaitsOnlyForADrainInItsSites`, `PlanningTest.AScheduledSpreadFollowsADelayedConsolidationOfItsSite`.
