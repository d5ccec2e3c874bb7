# OPS-83: a recovered vswitch never returned to its `site`

## Found by

A model tester, on five sites.

## Symptom

After a site's loss and `recover`, the vswitch stayed elsewhere, and `status` was silent.

## Cause

Only a move recorded a home, and a recovery from no state installs its set without one. A home also names only switches, which a rebuilt site may not have.

## Fix

The recovery records the home. Every displacement from a vswitch's `site` also records that site, which a rebalance returns it to and `status` names.

## Cost

One string in the record of a displaced vswitch.

## Test

`ARecoveredVSwitchIsNamedUntilItReturnsToItsSite` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
