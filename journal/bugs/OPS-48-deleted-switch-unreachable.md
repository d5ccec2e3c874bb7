# OPS-48: a deleted switch stayed in `unreachable_switches`

## Found by

A model tester of clients, at a5a48f8.

## Symptom

It was still listed after 30 s.

## Cause

Only replaced processes were left out of the query.

## Fix

Those of unregistered switches are too. Their drops still count.

## Cost

None.

## Test

tests/monitoring/test_partial_answers.py
