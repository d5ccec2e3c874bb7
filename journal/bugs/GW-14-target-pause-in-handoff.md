# GW-14: a long pause of a move's target lost packets

**Fixed until the target serves the tenant. No fix is possible after that: see "What remains".**

**Found by** a model tester that checked recorded histories.

**Symptom.** The target paused for 1 s as the client answered the stop record. 893 packets were lost, and none without the move.

**Cause.** Once the source had sent the handoff, the target might have written packets to the tenant. After 550 ms of silence the primary
replaced the target and reset the link, which discarded the outputs committed since the handoff.

| Option | Verdict |
|---|---|
| The source continues from its cursor | It cannot tell a target that paused before the handoff from one that paused after writing, so packets could be duplicated. |
| Wait for the target without a limit | A crash of the target would stop the attachment for good. |
| A longer timeout | It only moves the limit, and lengthens the outage of a crash. |
| Keep the outputs that were never sent | The first guess, built for [GW-15](GW-15-takeover-discards-unsent-outputs.md). The test still lost the same 590 packets: the primary had sent them to the source. |
| **The target writes nothing until the vswitch has logged its view** | Chosen. |

**Fix.** A source that gives up on its target reports its egress cursor. If the log has no later view, the reset keeps every output from that cursor on,
and the source takes its neighbors and waiting frames back. The log orders the confirmation and the reset, so only one of them takes effect.
A target that reads a handoff over 400 ms late also sends no start record until it is confirmed. It would otherwise draw the client's queue into a link that has been reset.

A target of 0.2.0 writes at once, so its source reports no cursor. A primary of 0.2.0 confirms without logging the view. Its checkpoints lack
`confirmation_epoch`, and the cursor is not used if such a primary has led since the handoff. Both cases lose packets as before. No run covered mixed versions.

**Cost.** Egress pauses in each move for one more round trip to the primary and one commit, and for as long as the vswitch has no majority.

**What remains.** A target that pauses after the vswitch has heard of the handoff is the active gateway. A floating address's target has the tenant's frames from its announcement on.
A takeover from either loses what it holds, which [no design avoids](../takeover-windows.md#what-no-takeover-can-keep).
Mirroring each frame to the source would not help, because the underlay delivers frames to a paused process too. The source would have to hold all later frames
until the target returns, which after a crash is never, or else let them overtake.

**Tests.** `GatewayFaultTest.APauseOfTheTargetBeforeItReceivesTheHandoffLosesNothing` and `ATargetThatResumesAfterTheTakeoverDoesNotStartItsClient` fail without the fix.
`ANewPrimaryRepeatsNothingThatALostTargetHasDelivered` guards against duplicates.
`KnownBugAPausedFloatingTargetLosesTheFramesThatItHolds` is an expected failure. It also checks that the target counts those frames when it resumes.
