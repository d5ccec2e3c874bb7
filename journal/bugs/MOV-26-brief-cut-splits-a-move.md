# MOV-26: a brief cut leaves a failed whole-slice move partly applied

**Found by** a model tester of the clients' record.

**How it showed.** The tunnel between source and target was cut for 3 s after two of four vswitches had moved. The slice stayed split, although the source was connected and had room.

**Cause.** A rollback ended at the first failure of its target, like any move, and did not start while that target counted as failed.

**Fix.** A rollback has ten attempts, ignores its target's earlier failures, and waits 10 s for it to be usable. After that, [L17](L17-failed-rollback.md)'s return applies.

**Cost.** A rollback to a lost source holds up the vswitch's later moves for 10 s instead of 1 s, or for its ten attempts. A queued rollback now yields to a repair, which the longer wait would have delayed (`RollbackTest.YieldsToARepairWhileItsSourceIsDisconnected`).

**Test.** `AdjacentMoves.RollbackOutlastsABriefCutBetweenSourceAndTarget` fails without the fix. The tester's script held in five of five runs.
