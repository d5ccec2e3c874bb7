# MOV-25: a router skipped committed packets after a partition

**Fixed at feature level 3; see the last section. The earlier sections describe level 2.**

**Found by** `zinnia-simulator --routers --site-diversity --seed 155`, with the product of a5a48f8.

**Symptom.** Two packets were lost in a run whose only faults were site partitions.

**Cause.** A router's new primary needed input from a neighboring vswitch, from which it was cut off for 10 s. The timer of [MOV-4](MOV-4-dead-gateway-blocks-vswitch.md), meant for dead gateways, abandoned the holes.

**Fix.** That timer runs only while the input is at a gateway. A neighbor that waits for a gateway itself says so in its answers. One of 0.2.0 does not, and the router then waits.

**Cost.** A router's port waits for an unavailable neighboring vswitch until its queue is nearly full.

**Test.** `RouterBehindAVSwitch.LosesNoPacketOfAPartitionedVSwitch` fails without the fix.

## A gateway that is cut off with the primary

A router cannot tell it from a dead one, and still skipped its packets after 10 s. A build without the timer lost nothing there, but brought back MOV-4:
a dead gateway held back the packets of the other ports, and three tests failed.

**Fix.** The router still skips them, and `OutputRedelivery` appends them again when the gateway returns.

- The deposed primary may deliver some just before the skip. The receiver therefore reports how many bytes it has skipped, after its commit. Only a report that matches the holes counts.
- The recipes are then logged with an output offset that no link reaches, so later primaries continue and 0.2.0 ignores them. The record with the packets also ends the redelivery.
- The gateway's later input waits, for up to 1 s without progress.

The first build lost 7 of 36 packets of a flow with mixed sizes, because its small packets were literals and overtook the holes. A router now logs a small batch as a recipe while its input is pinned.

**Cost.** Those recipes. `skipped_bytes` also counts what is delivered later.

**Tests.** `Redelivery.*`, which replace the expected failure. On real processes, a 14 s pause of the site lost 40 packets with ebb3eb9, and none in three runs with the fix.
200 simulated variants with moves, crashes and 3% of loss duplicated and reordered nothing.

A model tester of this fix lost 152 packets in three of eight runs without any other traffic. The 10 s had elapsed with nothing waiting, so the returning gateway's own first packet caused the skip.
They now count only while packets wait, and `RouterWithSilentGateway.DoesNotSkipForAPacketThatHasJustArrived` fails without that. Pausing them while the receiver is unreachable was built too, and removed because no test showed a difference.

The next tester showed the same for the other trigger: after a cut of 4 s, the gateway's own backlog nearly filled the queue. New input from a sender that waits for nobody now restarts both timers,
which `DoesNotSkipForTheBacklogOfTheReturningGateway` requires.

**Remainder.** The log does not name the input of a literal, and the successor knows the flows of none of the skipped packets. It thus cannot redeliver in order, and still loses, those before

- a later batch of that link with a packet that was dropped or logged literally, as for a port with a queue;
- later input of that link, which a neighboring router sends for its other ports;
- a later packet that it could rebuild, presumably why 24 of 25 variants with mixed sizes and a vswitch before the router lost packets.

The report is also missing or does not match if the receiver is of 0.2.0, or if the partition ends or a primary changes during the skip.
Of the other variants, 64 of 94 that were aimed at that moment lost packets, and 2 of 81 that were not.
Of 250 random runs with routers and `site_diversity`, seed 113 lost two packets, and was not traced. It passes in a later build.

## Feature level 3

**Cause.** A router logged a gateway's packets as edits, which only that gateway could complete, and put them into one stream with the packets of its other ports. A timer then had to choose between the two.

**Fix.** A router logs literally, so its successor needs no sender. While that would overload it, it logs edits, and a successor waits for their input. The 10 s timer, the skip at half of the queue,
`SkipReport` and `OutputRedelivery` apply only at level 2, and can be deleted with it. [The comparison](../router-outputs.md) has the options and their numbers.

**Cost.** CPU time and a copy of the traffic to each backup. After a double fault, a port of an overloaded router waits until the gateway returns, restarts or is replaced.
If its queue overflows first, it drops the missing packets too, and does not redeliver them as level 2 might.

**Tests.** Two `RouterOutputs` tests, one of them the former expected failure, and two `OverloadedRouter` tests lose 5 to 19 packets with the rules of level 2. The other three cover the overflow and narrow links.
The five scripts of MOV-4 and that of MOV-3 pass on real processes.

## The overflow of a waiting port

**Symptom.** An overloaded router lost its primary and a gateway to a partition. When the waiting port's queue overflowed, it skipped that gateway's committed packets, although the gateway returned.

**Fix.** From level 3 on, a hole is skipped only when its input is gone: the gateway has restarted or been replaced, or its link has been removed. The overflow drops new packets, as `queue_full`, like that of any blocked port.

| Option | Why not |
|---|---|
| No fallback to edits | It drops up to 80% of the packets behind a narrow path without any fault ([measurements](../router-outputs.md)). |
| Deferral per input | Not built. Behind a second router, one input mixes the packets of all gateways, so it would still have to wait or to lose. |

**Cost.** A port of an overloaded router no longer resumes by itself while a gateway without standbys stays silent. The slice reports the stalled link, and replacing that gateway ends the wait.
MOV-4's other symptoms do not return: repairs and the other ports continue.

**Tests.** `OverloadedRouter.DropsAndCountsOnlyNewPacketsWhenTheQueueOverflows` fails without the fix, and replaces the test that required the skip.
`ServesItsOtherPortsWhileAQueueOverflows` and `StopsWaitingWhenTheGatewayRestarts` cover the rest.

Routers now log literally at level 2 too ([MOV-35](MOV-35-site-diversity-seeds.md)). They keep that level's skips for the edits of an earlier release or of an overload, and with them the remainder above.
A review agreed, because waiting there would bring back MOV-4. `OverloadedRouterAtLevel2.KnownBugSkipsThePacketsOfAGatewayThatReturns` is its expected failure.

## Level 2 after a primary of 0.3.0 or later (fixed)

The skip is needed only for a predecessor that always logs edits. Such a release omits the feature level in its checkpoints, so a successor now skips only after one of those, and otherwise waits as at level 3, at the same cost.
`OverloadedRouterAtLevel2.WaitsForThePacketsOfAGatewayThatReturns` is the former expected failure. It was not run on real processes.

The successor of a primary of 0.2 keeps the remainder above: waiting there would bring back MOV-4 for every router that has not been upgraded yet.

## Closed in 0.4.0

No primary of 0.2 can precede one of 0.4.0, which upgrades only from feature level 4. The skip, the redelivery and their tests are deleted, so a router always waits.
