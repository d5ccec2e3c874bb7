# RST-180: a restore during a split or merge left a shard unavailable

**Found by.** A model tester, with random faults during splits and merges.

**Symptom.** With `backups: 1`, the store was restored during a transfer, and the primary of one of its ends restarted. That shard stayed unavailable,
although its backup had all state.

**Cause.** The adoption of the shard map waited for a committed primary at both ends. The recovery that would name one waited for that adoption.

**Fix.** Every replica reports the transfer's committed stage. An end that lacks a majority is represented by its remaining replica.

**Cost.** That replica may not know that its primary committed the cut-over just before it failed. If a lost write had then told a sender, and no
switch of a shard, that sender returns to the source until the recovery ends. No test reaches that case, in which packets could be reordered.

**Test.** `ReshardingTest.RestoreRecoversAnEndOfATransferThatHasLostItsMajority`.
