# OPS-28: concurrent creations failed with `no quorum`

## Found by

A model tester of request histories.

## Symptom

With controllers 60 ms apart, 8 or 9 of 30 concurrent creations on the same gateways got 503.

## Cause

Such requests conflict and commit one per round trip. The timeout of 3 s included that wait.

## Fix

The timeout starts again whenever the store decides a request's transaction, for up to 30 s in all. After
that, the error names the conflicts.

## Cost

A change can occupy a handler thread for 30 s.

## Test

`RequestQueueTest.ARequestOutlastsItsTimeoutBehindOthersThatCommit`.
