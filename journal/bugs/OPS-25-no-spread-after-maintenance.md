# OPS-25: no spread after the maintenance of standby machines

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

Three switches stayed at 90% beside three empty ones.

## Cause

An uncordon erased the standby entries that mark a site as consolidated.

## Fix

An uncordon clears only the entry's incarnation, which has the effect of a restart.

## Cost

None.

## Test

`PlanningTest.ASiteSpreadsAfterItsStandbySwitchesWereUncordoned`.
