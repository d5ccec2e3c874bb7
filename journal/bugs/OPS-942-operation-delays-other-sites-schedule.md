# OPS-942: an operation in one site held up every other site's schedule

**Found by** a model tester of the operator's tools. During a long drain in one site, another site's `consolidate_at` passed without a run, although `zinnia consolidate --site` succeeded.

**Cause.** `run_periodic_tasks` started scheduled runs only while no planned operation ran anywhere. `claim_sites` also let an operation of one site refuse the cluster's run, which excludes that site if it has its own time.

**Fix.** A scheduled run waits only for operations in its own sites.

**Cost.** None. The first fix ignored drains and the order of runs, and caused OPS-1022 and OPS-1023.

**Test.** `PlanningTest.AStuckOperationDelaysNoScheduleOfAnotherSite`.
