# OPS-6: a consolidation's reserve did not cover the repairs

## Found by

A model tester of operations, at 7ed4113.

## Symptom

After one machine's loss, a large vswitch or one with `site_diversity` stayed degraded.

## Cause

The reserve assumes that the largest vswitch is repaired first, but repairs started in the order of their IDs.
It also ignored that a failover makes a diverse vswitch's former site hold its backups.

## Fix

Repairs that are due together start with the largest. A first version ordered them by their share of the
primary's capacity alone, which is zero if that switch states none; the test showed this. A repair that
becomes due later can still find the capacity taken (inferred, not seen). The primary's site keeps a machine
for each backup, and one to lose.

## Cost

One more machine stays in service in a site that has only the primaries of diverse vswitches.

## Test

`PlanningTest.TheLargestVSwitchIsRepairedFirst`,
`PlanningTest.AConsolidationKeepsMachinesForTheBackupsOfADiverseVSwitch`.
