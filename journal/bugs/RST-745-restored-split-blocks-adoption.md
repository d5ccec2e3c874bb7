# RST-745: a backup from during a split blocked the adoption of its slice (fixed)

**Found by** a model tester of restores. The slice got `remote_replica` after the split. After the restore, `apply` of the running file said "is in a split", and that operation could neither end nor be cancelled.

**Cause.** The running slice, which `apply` builds from the switches' outlines, kept the backup's `resharding_move_id`. That move ends only after the `apply`.

**Fix.** An outline that is ahead of the store clears that ID in the running slice. The reported shard maps still refuse a ban on transfers during one.

**Cost.** None.

**Test.** `RestoredSplitTest.DoesNotBlockTheAdoptionOfASliceWithARemoteReplica` fails without the fix. The tester's script holds.
