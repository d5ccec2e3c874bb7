# OPS-45: a failover and failback that no controller saw raised no event

## Found by

A model tester of clients, at a5a48f8.

## Symptom

The term was 3, with no event and a `failover_count` of 0.

## Cause

The controller compared only the recorded and the present primary. The term alone does not distinguish a
failover from a re-election.

## Fix

A primary reports who led the last 32 terms of its epoch, and the controller records each change.

## Cost

Terms that the reporting replica skips or applies within one turn are still missed, as are those of an epoch
that has ended. In such a series, each return to the planned primary counts as a failback.

## Test

tests/reconciler/unobserved_failover_test.cc and tests/node/term_history_test.cc
