# FN-48: a backend behind a dead gateway is detected late

**Found by** a model tester of the fix of [FN-3](FN-3-flows-expire-in-outage.md#behind-a-blocked-output), which caused it.

**How it showed.** With 500 KB/s towards a backend whose gateway was killed, half of all new flows went to it for 8 s instead of 2
s.

**Cause.** A check did not fail while older outputs to the backends were retained, and the outputs to a dead gateway are.

**Fix.** That rule is removed, with the reading ahead that needed it ([FN-47](FN-47-read-ahead-expires-requests.md)).

**Cost.** As in 0.2.0, a check's wait in a later router's queue counts against its timeout.

**Test.** `HealthCheckWaitTest.UndeliveredOutputsToTheBackendDoNotDelayAFailure` failed without the fix.
