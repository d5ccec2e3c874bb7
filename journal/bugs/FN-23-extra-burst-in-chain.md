# FN-23: in a chain, a stall grants an extra burst

**Found by** a model tester of the fix of [FN-1](FN-1-policer-after-stall.md), which caused it.

**How it showed.** After a pause of 2 s in the vswitch before a policer with a burst of 10, up to 260 packets of one burst passed.

**Cause.** All outputs of a batch got the union of its arrival intervals, so a burst inherited the age of the packets before it.

**Fix.** A batch ends where its arrival interval ends. `BatchTime` has one interval instead of a list, which also removes
the union from `new_flows_per_s`.

**Cost.** A backlog is processed in more and smaller batches. Throughput was not measured.

**Test.** `VSwitchChainTest.AStallBeforeThePolicerCausesNoDropAndGrantsNoBurst`: 200 packets of the burst passed without the fix, and 10 with it.
