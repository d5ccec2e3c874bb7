# L17: a failed whole-slice move stays partly applied

**Found by** a model reader of the documents, as a limit that weakens the brief.

**How it showed.** A vswitch whose source was disconnected or full during the rollback stayed on the target for good.

**Cause.** The rollback aborted after 1 s, and the requested move had already made the target the vswitch's home.

**Fix.** A failed rollback records its source and former backups as the home. The automatic return, or any rebalance, completes it once the source is in service and has room.
A rollback that stays queued was rejected: it would hold up every later move of the vswitch, those of a drain too, for as long as the source is gone.

**Cost.** The return starts 60 s after it becomes possible, and not by itself with `auto_return: false`. Committed moves of a cancelled drain or consolidation still stay: each is a complete move.

**Test.** `RollbackTest.FinishesWhenADisconnectedSourceReturns`. Its first version failed with the fix too: it changed the fake cluster's tick midway, which (inferred) stopped the load reports.
