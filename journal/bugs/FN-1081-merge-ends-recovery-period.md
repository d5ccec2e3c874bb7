# FN-1081 and FN-1084: a merge still ended a NAT's recovery period

**Found by** a model tester of the operator's tools, on real processes. Both are gaps in [FN-945](FN-943-loss-counts-in-shards-and-upgrades.md)'s fix, `check_transfer_after_loss`.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| FN-1081 | After a merge into a shard with as many losses, but earlier ones, 31 to 34 of 300 replies reached other subscribers. | The check compared only the counts. | It also refuses a target whose period ends first. That also aborts a split whose source loses its state after the new shard's creation. |
| FN-1084 | After a loss, a split, a second loss and a merge of the new shard, 26 to 30 of 900 did. | A new shard has no time of loss, and no sibling had its count any more. | A sibling whose later losses were all repeated ones bounds the UDP period. |

**Not built.** A time of creation in the shard's record would make both rules exact. They use only existing fields.

**Cost.** After a cold start, the shards' times of loss can differ by seconds, and a merge may then wait for the whole period. After a repeated loss, a shard that was created in any earlier UDP period may neither split nor merge for 420 s.

**What remains.** The TCP period of FN-1084's first loss is not enforced, which is FN-540's case of two losses in 126 minutes. `NatStateLossTest.KnownBugASecondLossHidesTheInheritedTcpPeriod` shows it.

**Test.** `NatStateLossTest.AMergeWaitsIfThePeriodOfItsTargetEndsEarlier`, `ASplitAbortsIfASourceLosesItsStateAfterTheTargetsCreation` and `AMergeOfANewShardWaitsAfterItsSiblingsSecondLoss` fail without the fixes.
