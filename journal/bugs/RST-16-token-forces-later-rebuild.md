# RST-16: a used token forced a second rebuild

**State.** Fixed.

**Found by.** A model tester of backups and restores.

**Symptom.** A controller with an old disk and the flag still in its options started first. The two current disks joined
it, and an acknowledged slice was gone.

**Cause.** The token was the cluster's ID, which every old disk of that cluster has.

**Fix.** The token also contains a nonce that a member writes to its disk during the outage, and erases with the next
quorum.

A copy of the directory that was taken during the outage had the nonce too. The file now also records its own inode number
and creation time, and a copy draws a new nonce.

A snapshot of the block device keeps both, so the file also records the kernel's boot ID.

**Cost.** A token ends when its issuer's directory is emptied or copied, or its machine reboots.

A snapshot of the block device from during the outage, restored without a reboot, was first called impossible to detect. But memory
outlasts that rollback: a member that has taken part in a forced rebuild now leaves an empty file for its nonce in `/dev/shm`. Keeping the nonce
itself there was rejected, because a container that gets a new `/dev/shm` at each start could never use its token. Such a container keeps the former gap.

**Tests.** `test_used_token_forces_no_rebuild_from_an_old_disk`, `test_token_ends_with_a_reboot` and
`test_used_token_is_invalid_after_a_rollback_of_the_block_device_without_a_reboot`.
