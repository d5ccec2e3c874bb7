# RST-17: after a rebuild, a `delete` never reached a gateway

**Found by.** A model tester of backups and restores.

**Symptom.** The port stayed open, and the next slice on its address passed 0 of 100 packets.

**Cause.** As in RST-13.

**Fix.** As in RST-13. `status` now also names attachments that the store lacks.

**Test.** `OutdatedStoreTest.DeletionStandsAfterARebuildAndItsRecordIsTrimmed`.
