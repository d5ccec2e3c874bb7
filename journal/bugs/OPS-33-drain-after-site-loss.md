# OPS-33: a drain failed after the loss of a vswitch's `site`

## Found by

A model tester of plans, who checked the fix of OPS-27.

## Symptom

After a failover out of a lost `site`, the new primary's switch could not be drained, although its site had an empty switch.

## Cause

The fix of OPS-27 excluded the present site, even as the last choice.

## Fix

A drain tries the `site` first, and then the present site.

## Cost

A drain leaves such a primary outside its `site` if it cannot go there.

## Test

`PlanningTest.ADrainUsesThePresentSiteIfTheRequiredSiteHasNoSwitch`.
