# OPS-31: metrics counted packets twice

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

After three returns to a gateway, the metric counted 8,000 of 2,000 packets.

## Cause

The omission of OPS-10: the controller counted from zero when the endpoint reappeared.

## Fix

That of OPS-10. The tester's script then counted 2,005 of 2,005.

## Cost

None.

## Test

`test_a_drained_gateway_s_deliveries_count_once`. On 7ed4113 it failed at its earlier check, for OPS-10.
