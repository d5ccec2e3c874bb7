# RST-24: a failed export was never retried

## Found by

A failure of tests/store/test_corruption.py in CI (TST-2).

## Symptom

An intact replica logged `cannot export its keys: etcd exited`, and the rebuild waited for good, with the
advice to restore a backup.

## Cause

A member reported one failed export as its final result.

## Fix

It tries three times before it reports a failure, because the others then decide without it. While the rebuild
cannot proceed, it tries again every 5 s.

## Cost

A member whose database does not open delays a rebuild by two more attempts.

## Test

The first two cases of tests/store/test_export_retry.py, which time out on 7ed4113.
