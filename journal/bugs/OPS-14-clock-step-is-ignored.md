# OPS-14: controllers ignored a step of the wall clock

## Found by

A model tester of dependencies, at 7ed4113.

## Symptom

After a correction by 2 hours, schedules ran late and `ZinniaStateLost` did not fire.

## Cause

The offset of Unix time was computed once.

## Fix

It is computed before each poll.

## Cost

Two clock reads per poll.

## Test

tests/store/test_clock_step.py.
