# RST-15: empty replacements reused a store generation

**Found by.** A model tester of backups and restores.

**Symptom.** With two empty disks and one old one, a running slice was deleted, and the stored one never became
available.

**Cause.** The generation jumped to the Unix time only if replicas were missing, not if they were empty.

**Fix.** It jumps whenever the disks that take part may lack a write.

**Cost.** IDs have 19 digits after such a rebuild, as after a restore.

**Test.** `RebuildPolicyTest.MajorityOfEmptyDisksSkipsTheGenerationsThatTheyMayHaveHeld`. Two tests of the supervisor
had required generation 1 in this case, and now require the jump.

**If every disk is old,** no disk shows it, and the rebuild repeated a generation: the stored slice never became protected.
The switches do show it, because they report that generation although the store has confirmed none of its vswitches. In that
state the controllers now delete nothing that lacks a deletion record, and raise the generation as after a restore
(`test_rebuild_from_three_old_disks_deletes_no_later_slice`).

From the source, this needs a stored vswitch, and a report before the store confirms any. If the switches report a higher
generation that derives from a clock, the store may have a running successor (RST-30), so it is not raised.
