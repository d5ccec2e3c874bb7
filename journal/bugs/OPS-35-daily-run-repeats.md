# OPS-35: a daily consolidation ran twice

## Found by

A model tester of plans, who checked the fix of OPS-22.

## Symptom

A consolidation ran again after the day's spread when `consolidate_at` was set to an earlier time within the past hour,
or after an upgrade within that hour.

## Cause

The fix of OPS-22 gave every time of day its own idempotency key, none of which was the key of 7ed4113.

## Fix

A run is due only if none of that day started at or after its time. The day's first run has the key of 7ed4113.

## Cost

None measured.

## Test

`PlanningTest.ADailyConsolidationDoesNotRunAgainForAnEarlierTime`,
`PlanningTest.ADailyConsolidationOfThePreviousReleaseIsNotRepeated`.
