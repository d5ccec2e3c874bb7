# OPS-49: a cut-off controller refused a new slice

## Found by

A model tester of clients, at a5a48f8.

## Symptom

`apply` exited with 4 and tried no other controller.

## Cause

The lack of connected switches was taken for a lack of capacity.

## Fix

A controller with a partial view gives 503 if it finds no placement.

## Cost

None. It still gives 409 until it has established that its view is partial.

## Test

tests/monitoring/test_partial_answers.py
