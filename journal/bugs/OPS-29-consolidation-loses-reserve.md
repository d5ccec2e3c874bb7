# OPS-29: a consolidation listed its reserve as safe to stop

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

A kept machine crashed during a consolidation, which then left three machines in service.

## Cause

The reserve was checked only in the plan.

## Fix

Before it succeeds, a consolidation plans again if a site has a failed or cordoned switch and a new plan would
keep more of its switches. It fails if it has no plans left. Other sites are not compared, because the CPU
load of the consolidation's own copies would distort that plan (inferred).

## Cost

One more plan at the end, in such a cluster.

## Test

`PlanningTest.AConsolidationReplacesAReserveThatIsLostMeanwhile`.
