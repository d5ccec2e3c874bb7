# REP-502: a remote replica that was 9 s behind showed an age of 0 (fixed)

**Found by** a model tester of sites. A move to the remote replica's switch turned `degraded` into `protected`, and a recovery then lost the mappings of the last 9 s.

**Cause.** A switch reported the statistics of its newest replica, which was the move's learner.

**Fix.** It reports the highest age among its complete replicas. The lag and the loss in that script remain, since the link is too narrow, but the vswitch is `degraded` with an age of 8.7 s.

**Cost.** None.

**Test.** `RemoteReplica.ReportsItsAgeBesideALearnerOnItsSwitch` fails without the fix.
