# RST-21: a running member serves a corrupted value (open)

**Found by.** A model, from the documented limits of the store.

**Symptom.** After a value in a running member's database is overwritten, a backup through that member contains the
wrong value under a valid checksum.

**Cause.** etcd's database has no checksums, and voters compare their keys only every 5 minutes.

**Fix.** None yet. A checksum field in each record was designed and dropped: a controller of 0.2.0 keeps unknown fields
when it edits a record, so in a rolling upgrade it would write valid records with stale checksums. It needs a new record
format, enabled once every controller is upgraded. Comparing each loaded snapshot and backup with another voter's digest
would also work; it was not tried.

**Test.** `test_backup_holds_no_value_that_a_running_members_disk_has_corrupted`, an expected failure.
