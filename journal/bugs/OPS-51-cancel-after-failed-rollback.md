# OPS-51: `cancel` exited with 0 after a failed rollback

## Found by

A model tester of clients, at a5a48f8.

## Symptom

From the source: the slice stayed partly moved.

## Cause

The command checked only that the operation had not succeeded.

## Fix

It exits with 1 if a rollback move has not committed.

## Cost

None.

## Test

tests/cli/continuation_test.cc
