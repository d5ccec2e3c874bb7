# REP-10: with `site_diversity`, the loss of one of two sites stops the slice

**Found by** a model tester of replication.

**How it showed.** The vswitch stayed `unavailable` beside two spare machines, even after a forced recovery.

**Cause.** The setting was a hard filter, also for the first backup of a stopped vswitch and for an empty restart.

**Fix.** Without a usable remote switch, a repair takes local backups and the vswitch is `degraded`. They move when a remote switch is usable again.

**Cost.** One more copy when the site returns. A vswitch next to a movable attachment still waits after the loss of both backups: see [REP-1](REP-1-standby-change-gives-two-writers.md).

**Tests.** The three `ProtectionTest.LocalBackup*` cases and `EmptySetDoesWithoutSiteDiversityIfOneSiteIsLeft` fail without the fix.
