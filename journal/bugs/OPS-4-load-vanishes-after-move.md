# OPS-4: a vswitch counted as idle after a move

## Found by

A model tester of operations, at 7ed4113.

## Symptom

Two consecutive drains left 1,600 packets/s on a switch with a capacity of 1,200.

## Cause

The rate was erased with the former primary's replica, and the new primary's first sample gives none.

## Fix

Each controller keeps the rates of the last interval in which one switch was the primary throughout, until no
switch reports the vswitch.

## Cost

None measured.

## Test

`PlanningTest.AVSwitchKeepsItsPacketRateAcrossAMove`.
