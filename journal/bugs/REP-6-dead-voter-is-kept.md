# REP-6: lowering `backups` keeps a dead voter

**Found by** a model tester of replication.

**How it showed.** A backup was lost without a spare, and `backups` was lowered to 1. The slice became `protected`, and the primary's restart then raised `StateLost`.

**Cause.** The repair and the health counted only the usable backups. The set still had three members, so a recovery needed two answers.

**Fix.** A repair removes every member in excess of `backups`, and any failed member makes the vswitch `degraded`. It costs one handoff without a copy.

**Test.** `ProtectionTest.FewerBackupsAreProtectedOnlyWithoutTheLostVoter` fails without the fix.
