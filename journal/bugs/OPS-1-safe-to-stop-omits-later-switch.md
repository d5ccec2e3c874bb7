# OPS-1: a machine was `safe to stop` although a later switch on it was in use

## Found by

A model tester of the dashboard, at 7ed4113.

## Symptom

A finished drain's row called its machine or site safe to stop after another switch there had taken a primary
or an attachment. A deleted switch was called `back in service`.

## Cause

The verdict was computed from the switches stored with the drain.

## Fix

It is computed from the switches that the drain's selector matches now. If there are none, the target is `no
longer registered`.

## Cost

Each view of a finished drain scans the switch records.

## Test

tests/reconciler/safe_to_stop_test.cc. Both cases fail without the fix.
