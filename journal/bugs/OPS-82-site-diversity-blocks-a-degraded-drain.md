# OPS-82: `--allow-degraded` could not drain one of two sites

## Found by

A model tester, on five sites.

## Symptom

With `site_diversity` and two sites, the drain found no placement.

## Cause

The option only lowered the number of backups. The remaining one still needed a third site.

## Fix

As its last choice, such a drain puts the whole set into one site. The vswitch is `degraded` until a repair finds another site.

## Cost

Up to two more placement attempts for a vswitch that would have blocked the drain.

## Test

`ADegradedDrainGivesUpSiteDiversityUntilTheSiteReturns` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
