# RST-25: the planner undid an operator's move after a restore

**Found by.** A model tester of backups and restores.

**Symptom.** About 65 s after the restore, a vswitch returned to the switch from which a drain had displaced it before
the backup.

**Cause.** Adopting a newer placement kept the backup's `home_switches`.

**Fix.** Adoption clears them.

**Cost.** A vswitch that a drain displaced does not return by itself if its placement changed after the backup.

**Test.** `OutdatedStoreTest.HomeSwitchesOfTheBackupDoNotUndoALaterMove`.
