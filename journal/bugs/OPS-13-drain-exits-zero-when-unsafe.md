# OPS-13: `drain` exited with 0 while it printed `do not stop`

## Found by

Model testers of operations and of open suspicions, at 7ed4113.

## Symptom

After an uncordon, a drain with a repeated `--idempotency-key` succeeded at once. A controller with an
outdated report printed `do not stop` for a complete drain.

## Cause

The controller rewrote the verdict's text, and the command read only the state.

## Fix

A successful drain lists its present blockers, and the command exits with 4 if there are any. If it has
followed the drain, it first polls for up to 10 s, in which an outdated report expires.

## Cost

A drain can return a few seconds later.

## Test

`CliTest.RepeatedDrainFailsIfItsSwitchIsNoLongerSafeToStop` and `DrainWaitsForTheEndOfAnOutdatedReport`.
