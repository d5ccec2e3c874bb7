# FN-1122: after one outage of all shards, a NAT's merge waits for the whole recovery period

**Found by** a model tester of FN-1081's fix. After all hosts were killed and restarted, `zinnia merge` was refused for 7,560 s, because the shards' recorded losses were 8 to 82 ms apart.

**Cause.** `check_transfer_after_loss` compared those times exactly.

**Fix.** A NAT keeps its range for 1/64 of each period longer. A transfer is therefore safe if its source's loss is at most that much later than the start of its target's period, which the target's record now has.
`state_lost_at_s` cannot serve for that, because a merge copies it to shard 0. The target records the later loss, so the margin does not add up over several merges.

With default timeouts, losses up to 2.8 s apart allow a merge at once, and those up to 118 s apart after 420 s. For a longer interval, or after a restore has lost the target's time, the merge still waits, as the manual says.

**Rejected on paper.** A tolerance in the controller alone would shorten the period of the source's ports. The controller cannot prove that the source had stopped before the target's loss, since a silent switch may still run.

**Cost.** The limited range lasts 6.6 s longer for UDP, and 118 s for TCP.

**Test.** `NatStateLossTest.AMergeProceedsAfterOneOutageOfAllShards` and `EmptyRestartTest.TheRangeOutlastsTheRecoveryPeriodByASixtyFourth` fail without the fix. The tester's script was not available.
