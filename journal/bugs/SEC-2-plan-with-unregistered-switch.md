# SEC-2: after a restore, planning crashed the controllers

## Found by

Model testers of operations and of crashes, at 7ed4113.

## Symptom

After a restore, `zinnia rebalance --dry-run` or the periodic check for the automatic return ended controllers
with `std::out_of_range`, again after each start.

## Cause

An adopted placement named a switch that had joined after the backup and was down, and so had no record.
`FleetSnapshot` looked the name up with `at()`. It did the same for gateways.

## Fix

The snapshot adds such a switch as unavailable and without a site, a case that the planner already handles.
Leaving the vswitch out was rejected, because its load on the other switches would then not count.

The other unchecked lookups in src/reconciler and src/controller were read. Switch names go through
`get_identity`, which accepts an unknown one. The remaining keys come from an index of the same cache, from
records that one transaction writes together, or follow a `contains`.

## Cost

None.

## Test

`UnregisteredSwitchTest.NoPlanUsesIt` in tests/reconciler/unregistered_switch_test.cc, for a primary, a backup
and a gateway. All three throw without the fix.
