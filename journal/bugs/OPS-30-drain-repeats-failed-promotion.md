# OPS-30: a drain repeated a failed promotion

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

All 11 plans promoted a backup without a path to a gateway.

## Cause

Only the new members of an aborted move were avoided.

## Fix

A backup whose promotion has failed twice is avoided too, and leaves the set. If too few switches remain,
those with the fewest failures are admitted first.

## Cost

Such a drain has two aborted moves.

## Test

`PlanningTest.ADrainStopsPromotingABackupThatReachesNoGateway`.
