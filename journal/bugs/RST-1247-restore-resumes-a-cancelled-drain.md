# RST-1247: a restore resumes a cancelled drain (open)

**Found by** a model tester of the operator's tools. A backup was written during `drain --site a`. The operator cancelled the drain, uncordoned the site and restored the backup. The drain resumed, and moved everything to the other site. No packet was lost. Consolidations and spreads resume too.

**Cause.** The executor continues every planned operation that the store has as running, and the backup's cordons return with it.

**No fix was built.** An operation's record has no store generation, so the executor cannot tell one from before a restore. [MOV-1241](MOV-1241-restore-reverses-a-finished-move.md)'s approach would miss an operation that had no unfinished move in the backup. A new field for the generation is the likely fix.

**Test.** `RestoredOperationTest.ACancelledDrainDoesNotResume` is an expected failure.
