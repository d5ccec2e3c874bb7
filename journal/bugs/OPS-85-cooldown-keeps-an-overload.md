# OPS-85: the cooldown kept a switch overloaded

## Found by

A model tester, on five sites.

## Symptom

For 5 minutes, a switch at 120% was not relieved although five were idle.

## Cause

The return after a drain is a rebalance, and so started the cooldown of every vswitch on the switch.

## Fix

Endpoints in their cooldown come last, and move if their switch is overloaded. The target still needs headroom.

## Cost

A load that overloads each switch that it reaches can move in each rebalance.

## Test

`TheCooldownDoesNotApplyToAnOverload` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
