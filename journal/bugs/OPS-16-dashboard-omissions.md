# OPS-16: the dashboard omits events and understates rates (open)

## Found by

A model tester of the dashboard, at 7ed4113.

## Symptom

Failovers vanish behind 1,000 events of moves, and a gap in the events is not shown. An unloaded store appears
as an empty cluster. Two parallel vswitches with 2,000 and 3,000 packets/s show 3,000.

## Cause

From the source: main.js filters after the limit and ignores `incomplete`. A stale read does not check that
the store is loaded. A slice's rate is that of its busiest vswitch.

## Fix

Not fixed, and no fix was tried. The rate needs a figure from the attachments in the API.

## Test

Expected failure, for the gap only: `test_a_gap_in_the_events_is_shown`.
