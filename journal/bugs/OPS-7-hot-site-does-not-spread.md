# OPS-7: a hot site does not spread (partly open)

## Found by

A model tester of operations, at 7ed4113.

## Symptom

A switch stayed at 2,400 of 2,000 packets/s beside one large tenant, or while a move in another site was
stuck.

## Cause

One oversized replica exempted its whole switch. An operation without a site excludes all others while it
runs.

## Fix

A hot switch starts a spread if any replica that is not oversized adds to the hot resource. The second cause
is not fixed, and no fix was tried: the running consolidation would have to give up the site, or its next plan
would undo the spread.

## Test

`SpreadTest.AnOversizedVSwitchStartsASpreadOnlyBesideOtherLoad`. Expected failure:
`PlanningTest.KnownBugAStuckMoveBlocksTheSpreadOfAnotherSite`.
