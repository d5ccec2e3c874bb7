# OPS-23: an interrupted lab run reports no packets, and some texts mislead (open)

## Found by

A model tester of the dashboard, at 7ed4113.

## Symptom

An interrupted `zinnia-lab run` reports `sent 0, delivered 0`. A fault's band hides a move's in plots. The
dashboard omits the changed backups of a moved primary, and misnames a queued move.

## Cause

`formatChange` in tables.js describes either the primary or the backups. The other causes are unknown.

## Fix

Not fixed, and no fix was tried.

## Test

Expected failure, for the backups only: `test_a_move_of_the_primary_shows_its_changed_backups`.
