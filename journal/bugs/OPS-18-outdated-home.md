# OPS-18: a vswitch kept an outdated home

## Found by

A model tester of operations, at 7ed4113.

## Symptom

A vswitch left the switch that `move` had named, and replicas no longer returned after a switch's deletion.

## Cause

A move with nothing to do kept `home_switches`, and a deleted switch stayed in it.

## Fix

Such a move clears the home. A home that lacks only deleted switches counts as reached.

## Cost

This fix caused OPS-36.

## Test

`PlanningTest.AMoveWithNothingToDoSetsTheHome`, `PlanningTest.AQueuedMoveWithNothingToDoSetsTheHome`,
`PlanningTest.AReplicaReturnsToTheSuccessorOfADeletedSwitch`.
