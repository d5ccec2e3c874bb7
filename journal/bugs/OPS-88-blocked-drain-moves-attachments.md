# OPS-88: a drain that could not succeed moved attachments

## Found by

A model tester, on five sites.

## Symptom

14 attachments left their vswitches, which could not leave the site.

## Cause

A blocker emptied the stored plan, but attachments were planned apart from it, in each step of the executor.

## Fix

Their moves are entries of the stored plan. In a site's drain, an attachment without a target is a blocker too, because the vswitches would otherwise leave it behind.

## Cost

After an aborted move, the next gateway is tried with the next plan, at least 200 ms later, instead of at once.

## Test

`ASiteDrainWithAnUnplaceableVSwitchMovesNothing` and `ASiteDrainWithAFixedAttachmentMovesNothing` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
