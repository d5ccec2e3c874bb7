# FN-50: a health check fails in a failover while its reply waits in a backlog

**Found by** `CheckReplyTest.PassesAFullQueue`, once other changes had altered its schedule.

**How it showed.** A backend that answered every check became unhealthy. The test's congested paths caused several failovers, and
each failed check coincided with one.

**Cause.** A new primary assumed that no input was older than the last record. It failed the overdue check in its first turn,
before the gateway had resent the backlog. A first guess, lost arrival notices, was wrong: repeating them did not help.

**Fix.** No check fails in the 0.25 s after a failover in which the neighbors resend. A handoff states the age of its input, and
needs no such wait.

**Cost.** A dead backend's verdict can come 0.25 s later after a failover. A neighbor that stays silent for longer can still make
one check fail.

**Test.** `HealthCheckWaitTest.ChecksDoNotFailInAFailoverWithABacklog` failed without the fix.
