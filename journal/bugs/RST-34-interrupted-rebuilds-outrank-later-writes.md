# RST-34: the disk of interrupted rebuilds outranked later writes

**State.** Fixed.

**Found by.** A model tester of the store, from the source. Reproduced on real processes.

**Symptom.** Three rebuilds stopped before any member had joined. The creator's disk was replaced, and the store took a
write. The former disk returned during a restart of all controllers, and the write was gone.

**Cause.** Each attempt left a higher generation on the creator's disk alone. The others rebuilt under a lower one.

**Fix.** A creator's directory counts only from the first promotion, when a second disk holds the cluster. A forced rebuild
from one replica counts at once, and so does a restore.

**Failed attempt.** The first version also deferred a restore's directory, so an interruption led to an empty store.

**Limit of that fix.** From the source, two disks of five that were both replaced and then returned could still be ahead.

**Tests.** `test_disk_of_interrupted_rebuilds_does_not_outrank_later_writes` and `test_interrupted_restore_keeps_the_keys_of_the_backup`.

## Two disks of five

A lossless rebuild from a cluster that no log shows as opened now keeps that cluster's generation, which no client can have seen. Any number of interrupted
rebuilds thus leaves their disks one generation ahead, where an opened cluster outranks them (RST-22).
Test: `RebuildPolicyTest.InterruptedRebuildsDoNotAdvanceTwoDisksOfFive`. The case was not run on five processes.
