# RST-15: empty replacements reused a store generation

**Found by.** A model tester of backups and restores.

**Symptom.** With two empty disks and one old one, a running slice was deleted, and the stored one never became
available.

**Cause.** The generation jumped to the Unix time only if replicas were missing, not if they were empty.

**Fix.** It jumps whenever the disks that take part may lack a write.

**Cost.** IDs have 19 digits after such a rebuild, as after a restore.

**Test.** `RebuildPolicyTest.MajorityOfEmptyDisksSkipsTheGenerationsThatTheyMayHaveHeld`. Two tests of the supervisor
had required generation 1 in this case, and now require the jump.
