# FN-1081 and FN-1084: a merge still ended a NAT's recovery period

**Found by** a model tester of the operator's tools, on real processes. Both are gaps in [FN-945](FN-943-loss-counts-in-shards-and-upgrades.md)'s fix, `check_transfer_after_loss`.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| FN-1081 | After a merge into a shard with as many losses, but earlier ones, 31 to 34 of 300 replies reached other subscribers. | The check compared only the counts. | It also refuses a target whose period ends first. That also aborts a split whose source loses its state after the new shard's creation. |
| FN-1084 | After a loss, a split, a second loss and a merge of the new shard, 26 to 30 of 900 did. | A new shard has no time of loss, and no sibling had its count any more. | A sibling whose later losses were all repeated ones bounds the UDP period. |

**The TCP period of FN-1084's first loss** was still not enforced, because a second loss after the UDP period is no repeated one. A transfer now writes the time of its source's loss into the target's
`received_state_lost_at_s`, if that period still lasts. A later transfer from that shard needs a target that avoids the same ports for as long, whatever has happened to the first source.
An update of `ports` and the count of repeated losses use that time too. Using the sibling's second loss as a bound was rejected on paper: it would refuse merges of every shard that was ever created during a period.

**Cost.** After a cold start, a merge may wait; see [FN-1122](FN-1122-merge-waits-after-common-loss.md). After a repeated loss, a shard that was created in any earlier UDP period may neither split nor merge for 420 s.

**What remains (inferred).** A transfer that a controller of 0.3.0 started, or that a restore has lost, records no time. The rules that use the siblings' records then apply alone.

**Test.** `NatStateLossTest.AMergeWaitsIfThePeriodOfItsTargetEndsEarlier`, `ASecondLossDoesNotHideTheInheritedTcpPeriod`, `ASplitAbortsIfASourceLosesItsStateAfterTheTargetsCreation` and `AMergeOfANewShardWaitsAfterItsSiblingsSecondLoss` fail without the fixes.
