# RST-34: the disk of interrupted rebuilds outranked later writes

**Found by.** A model tester of the store, from the source. Reproduced on real processes.

**Symptom.** Three rebuilds stopped before any member had joined. The creator's disk was replaced, and the store took a
write. The former disk returned during a restart of all controllers, and the write was gone.

**Cause.** Each attempt left a higher generation on the creator's disk alone. The others rebuilt under a lower one.

**Fix.** A creator's directory counts only from the first promotion, when a second disk holds the cluster. A forced rebuild
from one replica counts at once, and so does a restore.

**Failed attempt.** The first version also deferred a restore's directory, so an interruption led to an empty store.

**Limit.** From the source, two disks of five that are both replaced and then return can still be ahead.

**Tests.** `test_disk_of_interrupted_rebuilds_does_not_outrank_later_writes` and `test_interrupted_restore_keeps_the_keys_of_the_backup`.
