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

`pki trust` then writes to that directory. It must run once with both authorities.

## Test

tests/security/test_certificate_copies.py
