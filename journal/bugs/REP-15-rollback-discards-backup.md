# REP-15: a rollback discards a usable former backup

**Found by** model testers of replication and of the clients' record.

**How it showed.** One former backup was lost or cordoned before a rollback, and the other did not return either.

**Cause.** After one refusal, the rollback was planned without any recorded backup.

**Fix.** Each recorded backup is checked by itself. The cost is the copy that a rollback promises.

**Test.** `SliceRollbackTest.UsableFormerBackupReturnsWithoutTheOther` fails without the fix.
