# OPS-87: a first placement ignored `max_rtt_ms`

## Found by

A model tester, on five sites.

## Symptom

A slice with a bound of 5 ms started 10 ms away, although a site at 4 ms had room.

## Cause

Creation tried the first gateway's site, and then any. No RTT was probed from a site that has only gateways.

## Fix

Creation, splits and recoveries share select_new_replicas(), which tries the sites within the bound first. All sites are probed. `status` names a vswitch beyond its bound.

## Cost

A creation can wait up to 2 s for the first probe of a new site.

## Test

`AFirstPlacementKeepsTheRttBoundOrIsReported` and `AFirstPlacementConsidersEveryGateway` in tests/reconciler/placement_policy_test.cc, seen failing without the fix.
