# OPS-22: a run that was rescheduled to later that day was skipped

## Found by

A model tester of operations, at 7ed4113.

## Symptom

No consolidation started at the new `consolidate_at`.

## Cause

The idempotency key held only the day.

## Fix

It holds the time of day too.

## Cost

This fix caused OPS-35.

## Test

`PlanningTest.ADailyConsolidationRunsAgainAtALaterTimeOfTheSameDay`.
