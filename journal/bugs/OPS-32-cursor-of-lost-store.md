# OPS-32: the cursor of a lost store hides events

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

After all controllers start with empty disks, an earlier cursor gets no events and `incomplete: false`.

## Cause

The new store has generation 0 again, and a cursor beyond the log's position is accepted.

## Fix

A cursor ends with the store's random offset of slice IDs. The cursor of another store counts as older than every event.
Comparing positions is not enough: another controller's cursor may be ahead, and the new store may pass the old revision.
Stores that 0.2.0 created have no offset, so their cursors stay readable for its controllers.

## Test

`EventLogTest.CursorOfALostStoreHidesNoEvent`.
