# REP-505: a disconnected primary was `unavailable` while it served, and could not be drained after a backup's restart

**Found by** a model tester of suspected losses.

## The health (fixed)

**Cause.** The diagnosis took a primary without a control connection for a missing one.

**Fix.** If no switch suspects it and a responsive backup still reports that it follows, the vswitch is `degraded`.

**Cost.** A crashed primary of an idle vswitch is `degraded` until its backups have probed it, which takes up to 2.4 s.

**Test.** `DisconnectedPrimaryTest.IsDegradedWhileItsBackupsFollowIt`, the former expected failure. `ShardsTest.ViewHasTheSumsAndNamesTheWorstShard` had relied on the wrong health, and now adds a suspicion.
