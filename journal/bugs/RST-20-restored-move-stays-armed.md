# RST-20: a restored attachment move stayed armed

**Found by.** A model tester of backups and restores.

**Symptom.** The move was `armed` 40 s after the restore, and blocked further moves.

**Cause.** The gateways had ended it, and ignored the outdated update.

**Fix.** Adoption aborts the stored move if a gateway reports a later version.

**Test.** `test_restore_keeps_a_moved_attachment_and_ends_its_stored_move`.
