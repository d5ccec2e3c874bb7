# OPS-40: a delayed reply shifted the times of mappings

## Found by

A model tester of clients, at a5a48f8.

## Symptom

After short losses on a control link, records were up to 1.7 s late.

## Cause

The controller subtracted ages from the reply's arrival time.

## Fix

A reply carries the switch's monotonic time. The controller converts it by the least delayed recent message of
the connection, allowing 1,000 ppm of drift. The tester's script now measures at most 0.001 s. The switch's Unix
time was rejected, because clocks need not agree.

## Cost

None. A switch of 7ed4113 sends no time, and keeps the error.

## Test

tests/controller/late_reports_test.cc
