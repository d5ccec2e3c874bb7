# SEC-20: a revocation missed the renewal by another authority

## Found by

A model tester of clients, at a5a48f8.

## Symptom

During the replacement of the authority, `pki revoke` left the key's second certificate valid.

## Cause

Each authority revoked only what it had issued.

## Fix

`pki trust` revokes every certificate of its authorities that has a revoked key, and records that in the
issuer's directory, so that it outlasts the other authority.

## Cost

`pki trust` then writes to that directory.

## Test

tests/security/test_certificate_copies.py

## Second attempt

A model tester of that fix revoked with the former authority and went straight to the last step. The key stayed valid, because
`pki trust` had not run with both authorities.

A renewal by another authority now records that authority's relative path beside the former certificate, and `pki revoke` revokes the
key there too. If the directory has moved, the command fails and says so. Renewals by 0.2.0 have no such record, and still need `pki trust` with both.

Test: tests/security/test_revoked_renewals.py
