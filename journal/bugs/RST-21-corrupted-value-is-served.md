# RST-21: a running member serves a corrupted value

**Found by.** A model, from the documented limits of the store.

**Symptom.** After a value in a running member's database is overwritten, a backup through that member contains the
wrong value under a valid checksum.

**Cause.** etcd's database has no checksums, and voters compare their keys only every 5 minutes.

**Fix.** Each record starts with a CRC-32 of its key and value (src/store/record_checksum.h). Reads, watches, backups and
exports verify it. A mismatch fails the read and starts a comparison, after which the member joins again. A verified member
adds the checksum to older records. Three incomplete comparisons in a row are now a problem in the status; that has no test.

**Dropped design.** A new protobuf field: a controller of 0.2.0 keeps unknown fields when it edits a record, so it would write
stale checksums. The checksum is instead an earlier occurrence of `format_version`, which every parser overwrites. A second
key per record would double a transaction's operations beyond the limit of existing members.

**Cost.** 10 bytes per record, and one rewrite of every record after an upgrade. A corrupted last copy now needs a restore.
The generation key, the rebuild history and etcd's own structures still have only the comparison.

**Tests.** In tests/store/test_corruption.py: `test_member_with_a_corrupted_record_joins_again_before_it_writes_a_backup`,
`test_rebuild_does_not_believe_a_corrupted_record_in_the_last_copy` and `test_intact_record_outranks_two_equally_corrupted_ones`.
They replace the expected failure, which corrupted a key that no controller writes.
