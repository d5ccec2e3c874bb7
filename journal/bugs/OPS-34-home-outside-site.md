# OPS-34: a home outside `site` prevented returns

## Found by

A model tester of plans, who checked the fix of OPS-27.

## Symptom

After a change of `site` and a drain of the former site, replicas no longer returned after maintenance.
Nor did a primary that `move` had put outside its `site`.

## Cause

The fix of OPS-27 made the planner ignore a home outside `site`. The record kept that home, so no new one was recorded.

## Fix

The planner follows the recorded home again, and the record is kept right. A change of `site` discards a home outside it,
and a drain or a repair records none for a primary outside it. A requested move out of the `site` records its home explicitly.

## Cost

A primary that 7ed4113 moved out of its `site` has no such record, so its next drain takes it to the `site` for good (inferred).
A home that a change of `site` outdated under 7ed4113, or before a restored record was confirmed, is still followed (inferred).

## Test

`PlanningTest.AVSwitchGetsANewHomeInItsChangedSite`,
`PlanningTest.AChangeOfSiteDiscardsAHomeInTheFormerSite`,
`PlanningTest.APrimaryReturnsToARequestedSwitchOutsideItsSite`.
