# OPS-19: `delete switch` deleted a gateway that a slice names

## Found by

A model tester of operations, at 7ed4113.

## Symptom

The tenant's next update failed with `unknown switch`.

## Cause

Only present members counted as a use.

## Fix

A name in `gateways` counts too.

## Cost

The operator must first remove the name from each slice.

## Test

`PlanningTest.AGatewayThatASliceNamesCannotBeDeleted`.
