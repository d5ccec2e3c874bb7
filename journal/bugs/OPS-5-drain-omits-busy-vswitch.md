# OPS-5: a drain's plan omitted moving and unavailable vswitches

## Found by

A model tester of operations, at 7ed4113.

## Symptom

A dry run exited with 0. The drain then moved the other vswitches and failed.

## Cause

Pinned vswitches were neither placed nor listed as blockers.

## Fix

The plan reserves targets for the replica set that a running move will leave. A vswitch without a reachable
primary is a blocker.

## Cost

A drain now fails after 5 s without such a primary. It used to wait for 90 s.

## Test

`PlanningTest.ADrainNeedsATargetForAMovingVSwitch`, `PlanningTest.AVSwitchWithoutAPrimaryBlocksADrain`.
