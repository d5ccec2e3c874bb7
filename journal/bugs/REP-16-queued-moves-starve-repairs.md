# REP-16: other slices' queued moves starve every repair

**Found by** a model tester of the clients' record, with controllers 60 ms apart.

**How it showed.** While about 185 moves were queued, a slice with `backups: 1` lost its backup. Its traffic stopped for 7.8 to 9.3 s.

**Cause.** The start of a move rewrites the records of its new switches, so queued moves start one per store round trip. The repairs' transaction needs the same records, and always found them in use.

**Fix.** While a controller replica has a repair to commit, it starts no other move. A vswitch loses that priority after eight failed copies, or repairs that can never succeed could stop all moves.

**Cost.** Moves start up to 400 ms and a few round trips later when a repair is due.

**Test.** `ProtectionTest.QueuedMovesOfOtherSlicesDoNotDelayARepair` fails without the fix.
