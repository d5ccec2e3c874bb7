# GW-522: a client that reconnected during a restart in place never got its lane

**Found by** a model tester of lanes.

**Symptom.** With 200 attachments, 14 to 20 of 50 clients that reconnected during the pause got no answer to their open record.

**Cause.** One poll runs at most 128 tasks, so an inherited port could close its client and accept another before its attachment had marked it as open.
The attachment ignored both events, and the lane took the first connection that it saw for the inherited one.

**Fix.** The attachment follows the connections of every port that exists, which includes an inherited one.

**Cost.** None.

**Test.** `LaneTest.StartsASessionForAClientThatReconnectsDuringARestartInPlace`.
