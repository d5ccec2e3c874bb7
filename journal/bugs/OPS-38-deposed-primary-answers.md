# OPS-38: a deposed primary answered queries

## Found by

A model tester of clients, at a5a48f8.

## Symptom

On the controllers' side of a partition, `flows` and `mappings` listed 100 of 500 flows and exited with 0.

## Cause

The switch checked only its own role. An idle deposed primary has committed its whole log.

## Fix

The first query of an API request to each vswitch appends an empty record, and counts once that term has
committed it. Later queries of the request must come from the same term. A check of `lacks_majority` alone would
have left the time until the failure is detected.

## Cost

One commit per request and vswitch, polled every 1 ms. A vswitch without a majority, a lone survivor included,
gives 503 after 2 s. The fix needs both the controller and the switch to be upgraded.
It caused [OPS-57](OPS-57-no-query-without-a-majority.md).

## Test

tests/monitoring/test_partial_answers.py
