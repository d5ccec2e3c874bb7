# FN-504: after a split, lowering `drain_timeout_s` makes a drain endless

**Found by** a model tester of shards. A backend drained, the vswitch split, and an update lowered the timeout to 0. The 69 of 97 flows in the new shards stayed with that backend.

**Cause.** A new shard's clock starts at zero, so the drain's start is negative there, and `set_drain_timeout` wrapped the unsigned deadline.

**Fix.** The subtraction saturates. **Cost:** none.

**Test.** `SplitBalancer.ALoweredTimeoutEndsADrainThatBeganBeforeTheShard`, the former expected failure.
