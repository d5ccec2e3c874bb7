# FN-806: a raised `affinity_timeout_s` does not extend idle affinities

**Found by** a model tester of [FN-44](FN-44-raised-timeout-skips-idle-entries.md)'s fix. After a raise from 4 to 600 s, 72 of 100 clients got another backend 8 s later.

**Cause.** That fix named timeouts by their index, which a service does not keep across updates, and so omitted affinities.

**Fix.** Timeouts have IDs, and an affinity's is that of its service. **Cost:** none.

**Test.** `RaisedTimeoutScopeTest.AnIdleAffinityIsExtended` fails without the fix.
