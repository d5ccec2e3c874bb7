# RST-21: a running member serves a corrupted value

**State.** Fixed for every value that Zinnia keeps. No checksum is possible for etcd's own structures.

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

## The other keys

The rebuild history now ends with a checksum. The generation's value must stay a plain number, because 0.2.0 compares it in every transaction.
A second key holds a copy, which each read of the generation verifies. It counts only if it is as recent as the original, so that `etcdctl put` and
0.2.0 can still write the original alone. Test: `test_backup_notices_a_corrupted_key_that_holds_no_record`.

**No checksum is possible** for a key's revision. etcd assigns it after the value is fixed, and each member evaluates a transaction's conditions
on its own database, where no client sees them. A member with a corrupted revision thus skips a transaction, and keeps an older value whose checksum is valid.
Only a comparison with other members shows that, and it can only follow the fault. Expected failure: `test_transaction_does_not_believe_a_corrupted_revision`.
