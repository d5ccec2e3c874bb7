# OPS-56: a consolidation kept no reserve for replicas on cordoned switches

**Found by.** A model tester of operations, from the source.

**Symptom.** If all of a site's replicas were on cordoned switches, and the switches that were then safe to stop were
stopped, the loss of one machine left a vswitch degraded.

**Cause.** The planner counted only replicas on switches that accept new ones, and took such a site for empty.

**Fix.** A site with any replica keeps at least the reserve for one.

**Cost.** Such a site keeps two more machines in service.

**Test.** `OperationResultsTest.ConsolidationKeepsAReserveForReplicasOnCordonedSwitches`.
