# OPS-843: a drain removed a lane that its primary kept using

**Found by** a model tester of SEC-600's fix, which caused it.

**Symptom.** A gateway and the vswitch's primary had no controller. `drain --allow-packet-loss` said `safe to stop`, while the lane still carried packets.

**Cause.** The lane's removal committed in the store, which only a connected primary reads.

**Fix.** The removal waits until every neighboring primary is reachable. Otherwise the drain fails after 10 s, and says that the vswitch may still use the lane.
A primary that disconnects between the commit and its delivery keeps the lane until it reconnects. The drain therefore [waits for its report](OPS-854-drain-trusts-a-silent-primary.md).

**Test.** `DisconnectedGatewayTest.ADrainFailsWhileThePrimaryHasNoControllerEither` fails for lanes without the fix.
