# OPS-24: a restarted controller planned with zero load

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

A drain just after a controller's restart put 800 packets/s on a switch with a capacity of 100.

## Cause

A first load report gives a rate of zero, and the averages of CPU work started at zero.

## Fix

Planned operations, and moves to a switch with a packet capacity, wait for the second load report of each
switch that connected with replicas. The averages start at the first measured interval. Repairs do not wait.

## Cost

Those requests wait for up to two report intervals of 1 s after a controller starts.

## Test

`PlanningTest.ARestartedControllerMeasuresPacketRatesBeforeItPlans`.
