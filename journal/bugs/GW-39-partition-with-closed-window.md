# GW-39: a partition of 140 s reset a TCP client with a closed window

**Found by** a model tester of gateways. The second attempt at [GW-19](GW-19-stalled-client-blocks-successor.md) introduced it, and was never released.

**Symptom.** The connection was reset, and 884 and 897 of about 1,000 waiting frames counted as `attachment_down`. 7ed4113 lost none.

**Cause** (inferred). 127 unanswered keepalives ended the connection, as they do an idle one. Window probes last longer.

**Fix.** The attempt is undone. **Cost.** GW-19 is open again.

**Test.** `test_the_gateway_probes_a_closed_window` checks that window probes run. No test waits for the whole partition.
