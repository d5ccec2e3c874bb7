# OPS-32: the cursor of a lost store hides events (open)

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

After all controllers start with empty disks, an earlier cursor gets no events and `incomplete: false`.

## Cause

The new store has generation 0 again, and a cursor beyond the log's position is accepted.

## Fix

Not fixed, and no fix was tried. Comparing positions is not enough: another controller's cursor may be ahead,
and the new store may pass the old revision. The cursor needs an identity of the store.

## Test

Expected failure: `EventLogTest.KnownBugTheCursorOfALostStoreHidesEvents`.
