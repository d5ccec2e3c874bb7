# SEC-6: nested JSON lists and chunk lines had no limit

## Found by

A model tester of access control, at 7ed4113.

## Symptom

64 bodies of 400 kB with nested lists occupied every API thread for over a minute. A chunk's size line without
an end raised the controller's memory by 1 GiB.

## Cause

Protobuf's JSON parser limits the depth of objects but not of lists, and its time grows faster than the depth
(inferred from the timings). The read buffer had no maximum.

## Fix

`check_json_depth` refuses a depth above 32 in one linear pass, before any parser runs, on the API's and the
supervisors' port. It knows single-quoted strings, which protobuf accepts and which could otherwise hide the
brackets from it. The read buffer is bounded as for SEC-1.

## Cost

One more pass over each body.

## Test

`RequestLimitsTest.RefusesDeeplyNestedJson` and `RefusesALongChunkLine` in
tests/controller/request_limits_test.cc.
