# FN-10: a per-subscriber policer blocks established connections

**Found by** a model tester of tenant functions.

**How it showed.** At `memory_bytes`, 0 of 10 connections that were idle for 3 s passed.

**Cause.** Recreating an expired bucket counted as a new flow.

**Fix.** Buckets have their own allowance of `flows` and `memory_bytes`, and no rate. Further subscribers share one
bucket.

**Cost.** Each such policer can exceed the vswitch's `memory_bytes` by that allowance.

**Test.** `PolicerTest.TheMemoryLimitDoesNotBlockTheFlowOfAnIdleSubscriber` and
`SubscribersBeyondTheFlowLimitShareOneBucket`.
