# REP-505: a disconnected primary was `unavailable` while it served, and could not be drained after a backup's restart

**Found by** a model tester of suspected losses.

## The health (fixed)

**Cause.** The diagnosis took a primary without a control connection for a missing one.

**Fix.** If no switch suspects it and a responsive backup still reports that it follows, the vswitch is `degraded`.

**Cost.** A crashed primary of an idle vswitch is `degraded` until its backups have probed it, which takes up to 2.4 s.

**Test.** `DisconnectedPrimaryTest.IsDegradedWhileItsBackupsFollowIt`, the former expected failure. `ShardsTest.ViewHasTheSumsAndNamesTheWorstShard` had relied on the wrong health, and now adds a suspicion.

## The drain (open)

Only a primary with a controller can replace a lost member, so the set stays degraded and the drain waits.

A possible fix, which is untested: the path check also asks whether a member has a controller, and a primary without one hands over to that member while the set needs a repair.
It needs a feature level, and the state of the control sessions in the data plane.

The controller cannot use the drain's recovery instead. The primary may have committed records with the restarted backup alone, and no report shows that the other backup has caught up with them.

**Test.** The expected failure `SurvivorKnownBug.DrainDeposesADisconnectedPrimaryAfterABackupsRestart`.
