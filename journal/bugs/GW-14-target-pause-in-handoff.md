# GW-14: a long pause of a move's target lost packets

**Fixed for a paused process, as the last section describes. Open for a paused machine.**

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

## A paused process is no crashed one

"No fix is possible" assumed that a pause looks like a crash. That holds for datagrams only. A stopped process's kernel completes TCP handshakes for it, a crashed one's refuses them, and a failed machine is silent.

**How it showed.** With default settings, one pause of 1 s lost 756 of 32,273 packets if the attachment had a standby, and none otherwise.

**Fix.** Each gateway listens on its tunnel port over TCP. While the primary searches for a successor, each standby connects there every 40 ms, and reports a gateway that accepts but sends no datagram (`PeerPauseMonitor`).
The primary then orders no takeover, and announces a move, so that the other queues use their reserve. It gives up when one of them is nearly full, since waiting would then lose packets too. The gateways of a move treat each other likewise.

| Rejected on paper | Reason |
|---|---|
| Keepalives on a lasting connection | They need a connection for each pair of gateways, and come once a second at best. |
| The primary's switch connects | Every switch would need that port, and a primary that is cut off alone would learn nothing. |
| No limit | A hung process would stop an idle tenant for good. |
| More than 1.5 s for a floating address | The kernel removes it 1.75 to 2 s after the pause began. |

**What failed (GW-1853).** The first version ended the wait as soon as a standby heard the gateway. The takeover's delay had long passed, so a primary that heard it later replaced it, with all packets of the pause.
A model tester saw that in 4 of 42 pauses. A standby now reports the pause for 500 ms longer. `AResumedProcessThatTheStandbyHearsFirstIsNotReplaced` fails without that.

**Cost.** A process that hangs, or a partition that passes TCP but no UDP, is replaced after 3 s instead of 350 ms. If a floating address's ingress overflows the paused gateway's socket while no other queue fills, the wait loses more than a takeover would (inferred).

**What remains.** A paused machine, and a pause during a restart in place, when nothing listens. Stream clients could repeat what a gateway held, with sequence numbers; that was not built.
[GW-12](GW-12-floating-address-expires-without-majority.md) and [GW-37](GW-37-floating-move-loses-pings-under-overload.md) do not gain: an answering kernel does not prove that a silent standby has not taken over, and it renews no address.

**Tests.** `Gateway.AStoppedProcessLosesNothing`, `AStopOfEitherProcessInAMoveLosesNothing`, `AProcessThatStaysStoppedOrThenCrashesIsReplaced`, `GatewayTakeover.AStoppedProcessIsReplacedBeforeAQueueOverflows`,
and `test_a_paused_gateway_loses_nothing_and_is_not_replaced` on real processes. The simulator's random pauses stop only the process on every second switch.
