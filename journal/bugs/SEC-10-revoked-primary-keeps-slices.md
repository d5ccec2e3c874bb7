# SEC-10: a revoked primary keeps its slices (open)

## Found by

A model tester of access control, at 7ed4113.

## Symptom

A revoked switch that keeps running stays the primary, and `drain` and `rotate-key` time out.

## Cause

A move needs the primary's connection to a controller, and the backups, which still hear it, have no reason to
elect. The rotation waits for every named member.

## Fix

Not attempted. Controllers would have to tell the backups to stop following one member, which is a new element
of the replication protocol and of its model. Until then, drain a switch before revoking it, or stop it.

## Test

tests/security/test_revoked_primary.py is the expected failure.
