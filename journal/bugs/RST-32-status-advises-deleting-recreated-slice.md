# RST-32: the status advised the deletion of a running slice

**Found by.** A model tester of the fixes to restores, from the source. The test below confirmed the advice.

**Symptom.** For a slice that was deleted and created again after the backup, the status said "If the slice was deleted
after the backup, delete it again". `zinnia delete` ends the running successor too.

**Cause.** The diagnosis looked only at the stored slice's IDs.

**Fix.** If a switch runs another slice of that name, the diagnosis says so and advises `zinnia apply`.

**Cost.** Each diagnosis of an unreported vswitch scans the switches' reports.

**Test.** `OutdatedStoreTest.StatusAdvisesNoDeletionOfARecreatedSlice`.
