# ISO-13: updates of a vswitch without a majority exhaust its switch's memory

**Found by** a model tester of crashes.

**How it showed.** 400 updates of a load balancer without a backup took its switch from 27 to 845 MiB.

**Cause.** The primary logged every version. Each uncommitted checkpoint keeps the compiled configuration before it.

**Fix.** It logs a configuration only when the previous one has committed, and then skips to the newest. An update may thus wait for one more commit.

**Test.** `LostMajority.PrimaryLogsOneUpdateUntilItCommitsAgain` fails without the fix.
