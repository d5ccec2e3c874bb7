# OPS-86: a primary returned to an overloaded switch

## Found by

A model tester, on five sites.

## Symptom

`rebalance` returned a displaced primary to a switch at 120%.

## Cause

The check covered only the resources that the replica adds to. An idle vswitch adds no packets or CPU load, and a promotion no flows.

## Fix

The target of a return needs headroom in every resource. The same holds for attachments, whose returns had no check.

## Cost

A replica stays displaced while its home is busy.

## Test

`APrimaryReturnsOnlyToASwitchWithHeadroom` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
