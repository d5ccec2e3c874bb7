# OPS-8: a slice that needed over 1,000 IDs was refused

## Found by

A model tester of operations, at 7ed4113.

## Symptom

The fifth `apply` of a slice with 2,081 links failed with `no quorum`.

## Cause

The step waited for IDs, but a new block was reserved only below 1,000.

## Fix

A waiting step also causes a reservation.

## Cost

The rest of the former block is not used.

## Test

`RequestQueueTest.ReservesIdsForASliceThatNeedsMoreThanAreLeft`.
