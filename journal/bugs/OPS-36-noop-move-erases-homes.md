# OPS-36: a move with nothing to do erased the homes of backups

## Found by

A model tester of plans, who checked the fix of OPS-18.

## Symptom

After `drain s2`, a move to the present primary and `uncordon s2`, a rebalance did not return the backup to s2.

## Cause

The fix of OPS-18 cleared the home even if it agreed with the request.

## Fix

A home is kept if it has the requested primary and the requested backups. A planner's move with nothing to do keeps it too.

## Cost

None measured.

## Test

`PlanningTest.AMoveToTheHomeOfThePrimaryKeepsTheHomesOfTheBackups`.
