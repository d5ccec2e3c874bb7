# RST-504: a restore forgot a loss of state

**Found by** a model tester of upgrades and restores.

**Symptom.** A NAT recovered from its remote replica, and an earlier backup was restored. `StateLost` vanished, `apply` could remove the recovery ports, and 16 of 100 replies to lost mappings reached another subscriber.

**Cause.** The time of the loss is only in the store. The adoption took the placement's generation from the switches, and left that time at zero.

**Fix.** A reported generation above the stored one is a loss of state, and counts as having happened at the adoption. The same holds for a vswitch that the backup lacks, and for the check of an `apply` that precedes or causes the adoption.

**Cost.** A loss that was acknowledged after the backup is listed again, and the NAT's settings are locked for a whole period from the restore.

The `apply` that adopts a slice which the backup lacks at first skipped the check, for want of a stored vswitch, and could remove recovery ports. It now compares the
[outline's settings](RST-740-restore-compares-outdated-nat.md). An outline from a controller of 0.3.0 has none, and is still not checked.

**Tests.** `RestoredRecoveryTest.ReportsStateLossAfterTheBackup`, `ReportsStateLossOfSliceThatTheBackupLacks`, `RefusesRemovalOfRecoveryPortsInTheApplyThatAdopts` and `RefusesRemovalOfRecoveryPortsFromSliceThatTheBackupLacks`
