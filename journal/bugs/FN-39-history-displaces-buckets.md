# FN-39: a policer's history takes the buckets of the other direction

**Found by** a model tester of the fix of FN-1, which caused it.

**How it showed.** Between a vswitch and a gateway, with `limits.flows: 100` and 40 conforming subscribers, a policer dropped
1,063 of 1,200 inbound packets.

**Cause.** Only the direction that came from the vswitch kept a history, with three entries per bucket. The other direction
compared the same entry count with a limit for one entry per bucket, so its subscribers shared one bucket.

**Fix.** All ports of a vswitch keep a history if one does. Giving both directions only the larger limit was rejected on
paper: one direction could then have three times `limits.flows` buckets.

**Cost.** In such a vswitch, packets from a gateway also write three entries, which count toward `limits.memory_bytes`.
Throughput was not measured. A secondary bucket of an overtaken site still counts as a third of a bucket (read in the source).

**Test.** `VSwitchChainTest.BothDirectionsTogetherHaveOneBucketPerFlowOfTheLimit` delivered 86 of 102 packets without the fix.
