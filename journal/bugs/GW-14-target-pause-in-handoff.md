# GW-14: a long pause of a move's target loses packets (open)

**Found by** a model tester that checked recorded histories.

**Symptom.** The target pauses for 1 s as the client answers the stop record. 893 packets are lost, and none without the move.

**Cause.** Once the source has sent the handoff, the target may have written packets to the tenant. After 550 ms of silence the primary
replaces the target and resets the link, which discards the outputs committed since the handoff.

**Not fixed.** A pause of up to 0.3 s is within the 550 ms. These options were examined on paper, and none was built:

| Option | Obstacle |
|---|---|
| The source continues from its cursor | It cannot tell a target that paused before the handoff from one that paused after writing, so packets could be duplicated. |
| Wait for the target without a limit | A crash of the target would stop the attachment for good. |
| A longer timeout | It only moves the limit, and lengthens the outage of a crash. |
| Keep the outputs that were never sent to the target | Sound, and the likely fix. It needs the log change of [GW-15](GW-15-takeover-discards-unsent-outputs.md). |

**Test.** `GatewayKnownBugTest.APauseOfTheTargetBeforeItReceivesTheHandoffLosesNothing` expects the failure.
