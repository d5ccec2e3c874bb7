# OPS-37: a vswitch counted as idle after its primary's crash

## Found by

A model tester of plans, who checked the fix of OPS-4.

## Symptom

A move directly after the crash left 1,598 packets/s on a switch with a capacity of 1,200. 7ed4113 does the same.

## Cause

The retained rates counted only while the recorded primary was reachable.

## Fix

They also count while at least half of the replicas are reachable, because a failover is then expected.

## Cost

The vswitch's view shows its last packet rate during the failover.

## Test

`PlanningTest.AVSwitchKeepsItsPacketRateWhileItsPrimaryIsUnreachable`.
