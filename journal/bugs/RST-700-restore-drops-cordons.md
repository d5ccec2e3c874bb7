# RST-700: a restore dropped later cordons (fixed, with a remainder)

**Found by** a model tester, as a lead. On real processes, a switch was drained after the backup and declared safe to stop. After the restore it was not cordoned,
and the next slice's primary was placed on it.

**Cause.** Cordons were only in the store.

**Fix.** A process's registration now says whether it is cordoned, and the process returns it in each `Hello`. A store that has lost writes cordons it again by name, once,
and sends it no other registration before that. `uncordon` of its machine, rack or site also ends a cordon by name. A consolidation's cordon stays one that `uncordon --standby` ends.

Sending the whole list of cordons to every switch would also cover stopped ones. It was left out at first, because each step of a rollout then goes to all switches.

**Cost.** One message to a switch when its cordon changes. A switch that was disconnected during its `uncordon` is cordoned again by a restore.

**Test.** `LostRegistrationTest.RestoreKeepsALaterCordonUntilAnOperatorEndsIt` fails without the fix. The same case holds on real processes.

## Second fix: stopped switches

Every registration has the operators' cordons of switches, machines, racks and sites. 1.5 s after a restored store is loaded, it adds those of the connected process with the latest revision, once.
A union of all processes' lists was rejected: one that had been disconnected would cordon a whole site again. A process keeps its list until the store has taken one.

**Cost.** Each change of a cordon sends one message from each controller to each switch, and the list accompanies every update. If only a process with an outdated list connects in time, its cordons return.

**What remains.** Nothing returns a cordon if every process has restarted, or a consolidation's cordon of a stopped switch. `--to-sites` of a later evacuation is lost.
Expected failure: `KnownBugRestoreDropsACordonIfEveryProcessHasRestarted`.

**Tests.** `RestoreKeepsTheCordonOfAStoppedSwitch` and `RestoreTakesTheCordonsOfTheLatestRegistration` fail without the fix.
