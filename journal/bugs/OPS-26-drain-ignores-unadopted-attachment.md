# OPS-26: after a restore, a gateway in use was safe to stop

**Found by.** A model tester of operations.

**Symptom.** `drain` succeeded for a gateway whose attachment was created after the backup.

**Cause.** The blockers covered reported vswitches that the store lacked, but no attachments.

**Fix.** The fix of GW-5 makes every attachment that a gateway reports a blocker. A dry run still plans only for stored
endpoints.

**Test.** `test_gateway_of_a_slice_that_the_backup_lacks_is_not_safe_to_stop`.
