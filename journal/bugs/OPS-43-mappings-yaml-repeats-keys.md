# OPS-43: `mappings -o yaml` repeated its keys

## Found by

A model tester of clients, at a5a48f8.

## Symptom

A parser read 232 of 1,000 records.

## Cause

Pages had no document separator.

## Fix

Each page is a document. `events` and `top` already separate theirs.

## Cost

None.

## Test

tests/cli/continuation_test.cc
