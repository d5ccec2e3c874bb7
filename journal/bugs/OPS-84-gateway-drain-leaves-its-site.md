# OPS-84: a gateway's drain sent attachments to another site

## Found by

A model tester, on five sites.

## Symptom

9 of 13 attachments went beyond `max_rtt_ms`, past an idle local gateway.

## Cause

Attachments had a planner of their own, which compared only the number of attachments of each gateway.

## Fix

The evacuation planner places them: within the bound, without an overload, in their own site, near their vswitch, and then by load.

## Cost

A drain fails if an attachment's only other gateway is beyond the bound. `zinnia move` can still put it there.

## Test

`AGatewayDrainPrefersItsSiteAndKeepsTheRttBound` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
