# OPS-15: one cut-off controller suppressed `ZinniaVSwitchDegraded`

## Found by

A model tester of dependencies, at 7ed4113.

## Symptom

Two controllers reported `degraded` and one `unavailable`, and no alert fired.

## Cause

Each rule required one value from all controllers.

## Fix

The alert fires if one reports `degraded` and all others `degraded` or `unavailable`.

## Cost

None.

## Test

tests/monitoring/alert_tests.yml.
