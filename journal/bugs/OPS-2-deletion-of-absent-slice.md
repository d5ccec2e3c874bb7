# OPS-2: `delete` confirmed the deletion of a slice that never existed

## Found by

A model tester of operations, at 7ed4113.

## Symptom

With a first endpoint without a quorum, a misspelled name gave `deleted` and exit code 0.

## Cause

After any failed attempt, the client took a 404 to be the effect of that attempt.

## Fix

The client no longer guesses. The receipt of REP-3 gives a retry the result of the attempt that committed.

## Cost

At a controller of 7ed4113, the retry of a deletion whose reply was lost exits with 3.

## Test

`ApiClientTest.MarksARetryAndLeavesItsResultToTheController`, which replaces a test that asserted the guess,
and `test_late_deletion_spares_a_recreated_slice`.
