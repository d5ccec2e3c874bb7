# OPS-17: a drain put a primary beyond `max_rtt_ms`

## Found by

A model tester of operations, at 7ed4113.

## Symptom

With a bound of 10 ms, primaries ended 50 ms and 17 ms from a gateway.

## Cause

Shortest paths replaced known RTTs, although tunnels are direct. The bound also used the gateway that the same
drain emptied.

## Fix

Only unknown RTTs are estimated, and the bound uses each attachment's planned gateway.

## Cost

A drain that only a detour allowed now fails.

## Test

`SiteRttTest.AMeasuredPairKeepsItsRttBesideAShorterPath`,
`PlanningTest.ADrainBoundsTheRttToTheGatewayThatTakesTheAttachment`.
