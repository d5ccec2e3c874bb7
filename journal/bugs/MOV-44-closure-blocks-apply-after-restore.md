# MOV-44: after a restore, an update waited for a link closure that did not apply (fixed)

**Found by** a model reviewer who repeated the store's tests. The fix of [MOV-41](MOV-41-closure-outlives-update.md) caused it.

**How it showed.** After a restore from a backup that lacked a gateway's restart and an update, `apply` failed after 8 s with "still copying the queued packets", without any traffic.

**Cause** (from the source). The update only recorded the generation that the link already had. The controller took that for a reset, but the primary closes only earlier generations.

**Fix.** The controller requests no closure of a link whose primary already reports the new generation.

**Cost.** None.

**Test.** The unchanged `test_restore_keeps_a_reassigned_socket_and_a_rotated_key` failed 2 of 2 runs before the fix, and passed 6 of 6 with it.
