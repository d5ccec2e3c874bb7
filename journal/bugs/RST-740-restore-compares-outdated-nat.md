# RST-740 and RST-742: after a restore, updates of a NAT were compared with the backup

**Found by** a model tester of the operator's tools. `apply` refused the running file if the recovery ports had changed since the backup (RST-740), so the slice got no repair.
If `remote_replica` had been set since, it accepted a file without it after a recovery, and up to 37 of 300 replies reached another subscriber (RST-742).

**Cause.** The check of recovery ports read the stored configuration, and the outline that the switches return had no settings.

**Fix.** The outline has `has_remote_replica` and each NAT's settings, with one pool entry and without its lists. The check uses it where it is ahead of the store.

**Cost.** Some tens of bytes for each NAT in a placement's update. An outline from a controller of 0.3.0 has no settings, and is still compared with the backup.

**Test.** `RestoredRecoveryTest.AdoptsRecoveryPortsThatChangedAfterTheBackup` and `KeepsRecoveryPortsThatTheBackupLacks`.
