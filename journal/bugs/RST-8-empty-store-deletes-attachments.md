# RST-8: one start with empty disks deleted every attachment

**Found by.** A model tester of backups and restores.

**Symptom.** 0 of 100 packets arrived with the empty store, and 0 after a restore.

**Cause.** Only placements marked a switch as part of a lost store. A gateway registered, and its attachments were
deleted as unknown, which is final.

**Fix.** Attachments count too. Such a process is not registered and gets no message, and `status` names it.

**Cost.** Without a backup, gateways must now restart like the other switches before a new store uses them.

**Test.** `OutdatedStoreTest.EmptyStoreDeletesNoAttachment`.
