# OPS-10: metrics lost a drained gateway's last packets

## Found by

A model tester of operations, at 7ed4113.

## Symptom

The metric counted 1,490 of 2,160 packets.

## Cause

A former endpoint that had only delivered packets was not reported.

## Fix

It is reported.

## Cost

One more entry per such endpoint in load reports.

## Test

`test_a_drained_gateway_s_deliveries_count_once`.
