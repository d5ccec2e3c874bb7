# FN-1461, FN-1463: a merge took a later time for the start of its target's recovery period

**Found by** a model tester of FN-1122's fix. In each case about half of 200 replies reached other subscribers, 23 s after their requests.

| Bug | Trigger |
|---|---|
| FN-1461, caused by that fix | Two outages, then merges from four shards to two and to one. The first merge copied a removed shard's loss time to shard 0. |
| FN-1463 | Two losses 32 s apart, a restore, and a merge. Both losses got the time of their adoption. |

**Cause.** `state_lost_at_s` is an upper bound of a shard's last loss. That is safe for a source, but `check_transfer_after_loss()` also used it as the start of the target's period, which needs a lower bound.

**Fix.** The target is judged only by `recovery_period_started_at_s`. Without it, the merge waits for the source's period.

**Cost.** After a restore, or a loss under a controller of 0.3.0, a merge can wait for up to 126 minutes although its target lost its state later than its source.

**Tests.** `NatStateLossTest.AMergeOfOtherShardsDoesNotExtendTheTargetsPeriod` and `AMergeWaitsIfARestoreHasLostTheStartOfItsTargetsPeriod` failed without the fix.
