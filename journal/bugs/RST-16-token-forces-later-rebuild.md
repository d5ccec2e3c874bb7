# RST-16: a used token forced a second rebuild

**Found by.** A model tester of backups and restores.

**Symptom.** A controller with an old disk and the flag still in its options started first. The two current disks joined
it, and an acknowledged slice was gone.

**Cause.** The token was the cluster's ID, which every old disk of that cluster has.

**Fix.** The token also contains a nonce that a member writes to its disk during the outage, and erases with the next
quorum.

**Cost.** A token ends when its issuer's disk is emptied. A copy of a disk that is taken during the outage has the
nonce, and still accepts the token; nothing on that disk can tell it from the original.

**Test.** `test_used_token_forces_no_rebuild_from_an_old_disk`.
Its `during_outage` case is the expected failure for the copied disk.
