# RST-1422: a restored store undid an `uncordon` that it had confirmed (fixed)

**Found by** a model tester of [RST-700's second fix](RST-700-restore-drops-cordons.md), which caused it. A switch was uncordoned after a restore, and was cordoned again once the other switches had connected.

**Cause.** The store added all cordons that a process returned, whatever it had ended since the restore. A process's own cordon had the same mistake.

**Fix.** Both leave out what an `uncordon` has ended since the loss of writes, which the operation records show. Letting `uncordon` end the whole adoption was rejected, unbuilt, because it would drop the lost cordons of other switches.

**Cost.** One scan of the operations for the list, and one for each process that returns its own cordon to a store without it. By reading, an `uncordon` that has left the history of 5,000 operations no longer counts, and `uncordon --standby` is not considered.

**Test.** `LostRegistrationTest.ALateProcessReturnsOnlyTheCordonsThatNoUncordonHasEnded` fails without the fix. The tester's script holds in both cases.
