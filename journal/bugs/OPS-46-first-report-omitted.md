# OPS-46: metrics omitted a switch's first report

## Found by

A model tester of clients, at a5a48f8.

## Symptom

A controller that a restarted gateway reached late counted 27 of 6,877 packets.

## Cause

Every first report was a baseline.

## Fix

That holds only for the processes in the controller's first snapshot of the store. Later ones count from zero.

## Cost

None.

## Test

tests/controller/late_reports_test.cc
