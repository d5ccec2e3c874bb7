# OPS-20: a capture ends when an attachment moves or its controller pauses (open)

## Found by

A model tester of operations, at 7ed4113.

## Symptom

The command exits with 5 and says that the gateway has restarted.

## Cause

Each read goes to the present gateway. The capture's idle timeout equals the request timeout.

## Fix

Not fixed, and no fix was tried. A capture would have to name its gateway in each request.

## Test

Expected failure, for the move only: `test_a_capture_continues_after_a_move`.
