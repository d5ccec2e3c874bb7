# FN-23: in a chain, a stall grants an extra burst

**Found by** a model tester of the fix of [FN-1](FN-1-policer-after-stall.md), which caused it.

**How it showed.** After a pause of 2 s in the vswitch before a policer with a burst of 10, up to 260 packets of one burst passed.

**Cause.** All outputs of a batch got the union of its arrival intervals, so a burst inherited the age of the packets before it.

**Fix.** In a vswitch that is linked to another one, a batch ends where its arrival interval ends.

The first version shortened the batches of every vswitch. With it, `Recovery.RepairHandsOffOverASaturatedPath` reported a
slice without a delivery for 2 s. That test already failed on 15 of 40 seeds (see FN-1). The final version keeps its
schedule, and the cause of that stall is still unknown.

**Cost.** A backlog in a chain is processed in more and smaller batches. Throughput was not measured.

**Test.** `VSwitchChainTest.AStallBeforeThePolicerCausesNoDropAndGrantsNoBurst`: 200 packets of the burst passed without the fix, and 10 with it.
