# SEC-9: replacing the authority could leave the store without a quorum

## Found by

A model tester of access control, at 7ed4113.

## Symptom

Directly after step 2, `zinnia status` showed no problem. After step 3, no controller had a quorum.

## Cause

The problem appeared only after the next maintenance run. That needed a read from the member's etcd, which
refused the controller's new certificate, so the member never restarted.

## Fix

The status compares the TLS directory with the trust of the last complete report at each request. A member
whose etcd does not trust the controller's certificate restarts without waiting for a quorum.

## Cost

If the steps are taken too early, the store is rebuilt, and is unavailable meanwhile.

## Test

The first two cases of tests/store/test_certificate_changes.py, which fail on 7ed4113.
