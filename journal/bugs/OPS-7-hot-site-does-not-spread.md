# OPS-7: a hot site does not spread

## Found by

A model tester of operations, at 7ed4113.

## Symptom

A switch stayed at 2,400 of 2,000 packets/s beside one large tenant, or while a move in another site was
stuck.

## Cause

One oversized replica exempted its whole switch. An operation without a site excludes all others while it
runs.

## Fix

A hot switch starts a spread if any replica that is not oversized adds to the hot resource. An operation on all sites
gives up a site in which it has no move left to a spread of that site, and its later plans exclude the site. The delay of automatic
spreads counts from a consolidation's last progress, not from its end.

## Cost

The consolidation does not list that site's switches as safe to stop. Scheduled operations on all sites still wait for it.

## Tests

`SpreadTest.AnOversizedVSwitchStartsASpreadOnlyBesideOtherLoad` and `PlanningTest.AStuckMoveBlocksOnlyTheSpreadOfItsOwnSite`.
