# OPS-854: a drain trusted a primary that had just lost its controller

**Found by** a model tester of [OPS-843](OPS-843-drain-removes-a-lane-that-its-primary-keeps.md)'s fix.

**Symptom.** A gateway had no controller, and the vswitch's primary lost its own 1 or 2 s before `drain --allow-packet-loss`. The drain said `safe to stop`, while the lane carried packets.

**Cause.** A silent switch counts as reachable for 3.5 s. The lane's removal committed, and the verdict looked only at the store.

**Fix.** A disconnected gateway is not safe to stop while a neighboring primary has last reported a link to it. A primary without a report, as after a restart of the controllers, counts if the specification allows that gateway.
Keeping the lane's move open until that report was rejected: after its timeout, a second drain would find no lane in the store.

A running drain with `--allow-packet-loss` no longer advises that flag in its blockers.

**Cost.** The drain waits for one more report.

**Not changed.** A forced drain of a dead gateway fails while its vswitch has no connected primary. The controllers see the same when the gateway, the primary and a backup are cut off together and still carry traffic, so that refusal is right. The drain succeeds once the vswitch has a primary.

**Test.** `DisconnectedGatewayTest.ADrainWaitsForTheReportOfAPrimaryThatHasJustLostItsController` fails for lanes without the fix.
