# MOV-1241: a restore reversed a part of a finished whole-slice move

**Found by** a model tester of the operator's tools. A backup fell between the first and the last handoff of `move acme --to s4`. The move succeeded, a drain called s1 safe to stop, and the backup was restored. The vswitches that had committed in the backup then returned to s1. No packet was lost.

**Cause.** Adoption ends each move that the store has as unfinished with `aborted`. The operation took that for a failure and rolled the siblings back, and a rollback ignores cordons.

**Fix.** If the store may have lost writes, the same transaction marks the operation as having all its rollbacks. It fails with the restore as its cause, and the vswitches stay where they run. The first idea, to test the operation's ID for an earlier generation, does not work: those IDs have no generation.

**Cost.** If the restore really interrupts the move, the slice can stay on both switches. The operation fails, and repeating it completes the move.

**Test.** `RestoredOperationTest.AFinishedMoveOfASliceIsNotReversed` failed without the fix. The tester's script, with 8 vswitches, holds with it.
