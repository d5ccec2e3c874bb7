# RST-180: a restore during a split or merge left a shard unavailable

**Found by.** A model tester, with random faults during splits and merges.

**Symptom.** With `backups: 1`, the store was restored during a transfer, and the primary of one of its ends restarted. That shard stayed unavailable,
although its backup had all state.

**Cause.** The adoption of the shard map waited for a committed primary at both ends. The recovery that would name one waited for that adoption.

**Fix.** Every replica reports the transfer's committed stage. An end that lacks a majority is represented by its remaining replica.

**A window in the first fix.** The remaining replica may not know that the cut-over has committed. If a lost write had told a sender, and no switch of a shard,
the adoption sent that sender back to the source, which can reorder packets. We first suspected `backups: 1`, but there the backup applies each record before it commits.
The window was in a set of three that has lost two members. The adoption now aborts a transfer only if, at each end, the members that report intersect every majority.

**Cost.** In that case the slice waits for `zinnia recover --accept-state-loss`, unless a replica reports the cut-over. Two lost members of a shard mean a loss of state anyway, and that command can still turn a sender back.

**Tests.** `ReshardingTest.RestoreRecoversAnEndOfATransferThatHasLostItsMajority` and `RestoreDoesNotAbortATransferOnTheReportOfOneReplicaOfThree`. Each failed before its change.
