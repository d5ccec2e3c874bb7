# REP-3: a paused controller executed an abandoned request

## Found by

A model tester of operations, at 7ed4113.

## Symptom

`zinnia apply` or `delete` timed out on a paused controller and succeeded on the next. After a later `apply`,
the first controller resumed, and reverted or deleted the slice with all its flows.

## Cause

Only operations had an identity in the store, and a refused one left none. Nothing checked whether the client
was still waiting.

## Fix

- The client sends `Zinnia-Request-Id` with every change. The request's transaction writes a receipt and
  requires its absence, and any other attempt gets the stored result. A retry writes its receipt even if it is
  refused or changes nothing, since the late attempt would be evaluated against a later state.
- A controller drops a change whose client has closed the connection. That covers plain HTTP clients and older
  commands, unless the close is lost too.

Rejected without a trial: a deadline, which needs agreeing clocks; an expected generation, which makes
concurrent updates fail and does not cover operations; and a position fetched before each change, which would
make the trimming of receipts exact but doubles the requests.

## Cost

One small record per change, up to 10,000 in all. A client that half-closes before the reply gets 503. A late
attempt can still take effect if its close was lost and 5,000 later retries have displaced its receipt, if a
restore has lost the receipt, or if the paused controller runs 7ed4113.

## Test

tests/packets/test_late_requests.py, of which six cases fail on 7ed4113; tests/reconciler/receipts_test.cc;
`ApiClientTest.MarksARetryAndLeavesItsResultToTheController`.
