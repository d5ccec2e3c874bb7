# OPS-41: a restarted controller hid that it lacks events

## Found by

A model tester of clients, at a5a48f8.

## Symptom

`zinnia events` printed nothing, without a note.

## Cause

Only a request with a cursor could be `incomplete`.

## Fix

One without a cursor is incomplete if its limit reaches back to a snapshot that implies events.

## Cost

None. The command does not fetch the events from another controller.

## Test

tests/monitoring/test_partial_answers.py
