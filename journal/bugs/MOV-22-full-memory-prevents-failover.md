# MOV-22: over its memory capacity, a backup discarded log that a failover needed

**Found by** a model tester of the changes to links. The fix of MOV-15 had caused it.

**Symptom.** Another tenant filled the memory, one backup lagged, and the primary was killed. Without a controller, 0 of 100 packets passed.

**Cause.** A follower trimmed its log for a member that was slow but alive, so it could not bring that one up to date.

**Fix.** Only the primary gives a follower up, and the others follow its tail.

**Failed first.** Trimming only while some member is unreachable. The test still failed, presumably because the crashed primary is such a member.

**Cost.** A follower that is over its capacity while its primary is not keeps up to 128 MiB for each vswitch.

**Test.** `RepairProgress.FollowerOverItsCapacityKeepsTheLogForASlowBackup`.
