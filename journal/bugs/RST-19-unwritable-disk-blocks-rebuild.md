# RST-19: one full or read-only disk kept the store down

**Found by.** A model tester of backups and restores.

**Symptom.** The other two replicas waited for it "to read its data directory".

**Cause.** A failure to create the export's directory restarted the attempt instead of being reported as a failed
export.

**Fix.** It is a failed export. A failure to delete an incomplete directory no longer hides the log either.

**Test.** `test_two_replicas_rebuild_beside_a_read_only_disk`.
