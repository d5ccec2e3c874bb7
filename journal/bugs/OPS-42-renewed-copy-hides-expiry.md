# OPS-42: a renewed copy of a certificate hid another's expiry

## Found by

A model tester of clients, at a5a48f8.

## Symptom

No status warned of a certificate in use with 5 days left.

## Cause

The latest handshake overwrote the one record of a role and name.

## Fix

A client has one record per expiry time, and the earliest is reported. A daemon's name has one process, so it
keeps one record.

## Cost

A client's warning lasts 5 minutes beyond the old certificate's last use.

## Test

tests/security/test_certificate_copies.py
