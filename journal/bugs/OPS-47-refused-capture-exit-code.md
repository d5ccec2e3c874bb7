# OPS-47: a refused capture exited with 5

## Found by

A model tester of clients, at a5a48f8.

## Symptom

A fifth capture was reported as a missing quorum.

## Cause

A switch's query error had no status code.

## Fix

It has one. A fifth capture gives 409, and a capture that no gateway has gives 404.

## Cost

None. A switch of 7ed4113 still causes 503.

## Test

tests/monitoring/test_capture_errors.py
