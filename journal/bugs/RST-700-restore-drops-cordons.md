# RST-700: a restore dropped later cordons (fixed for running switches)

**Found by** a model tester, as a lead. On real processes, a switch was drained after the backup and declared safe to stop. After the restore it was not cordoned,
and the next slice's primary was placed on it.

**Cause.** Cordons were only in the store.

**Fix.** A process's registration now says whether it is cordoned, and the process returns it in each `Hello`. A store that has lost writes cordons it again by name, once,
and sends it no other registration before that. `uncordon` of its machine, rack or site also ends a cordon by name. A consolidation's cordon stays one that `uncordon --standby` ends.

Sending the whole list of cordons to every switch would also cover stopped ones. It was not built, because each step of a rollout would then go to all switches.

**Cost.** One message to a switch when its cordon changes. A switch that was disconnected during its `uncordon` is cordoned again by a restore.

**What remains.** A switch that is stopped during the restore, or restarts before it reaches the restored store, returns in service.
`--to-sites` of a later evacuation is lost.

**Test.** `LostRegistrationTest.RestoreKeepsALaterCordonUntilAnOperatorEndsIt` fails without the fix. The same case holds on real processes.
The expected failure `KnownBugRestoreDropsTheCordonOfAStoppedSwitch` shows the remainder. No fix of it was built.
