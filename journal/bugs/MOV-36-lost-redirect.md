# MOV-36: one lost datagram hid a failover from a gateway (fixed)

**Found by** the simulator, on a lead of a model tester of replication.

**How it showed.** A gateway loses its controllers, its vswitch moves to three other switches, and the new primary crashes. If the successor's one redirect is lost and
no packet flows toward the gateway, the gateway's packets wait until it has a controller again: 17 s in the test, against promise P3.

**Cause.** A sender without an answer asks the members that a controller last named. All of those had left the set, and a primary announced itself only at the start of its term.

Two earlier versions of the test passed by luck. A long cut ends with a transfer of the role, which announces itself again. After a move alone, the gateway still found the vswitch.

**Fix.** A primary repeats its announcement every second. Repeating it only until the neighbor answers would miss that neighbor's backups, which send nothing.

**Cost.** One message of about 40 bytes per second to each replica of each neighbor, also while a slice is idle.

**Test.** `LostRedirect.GatewayWithoutControllersFindsThePrimaryAfterAMoveAndAFailover` fails without the fix.

The new messages changed the random draws of `RepairProgress.IsProtectedOnlyOnceTheOutputsOfARestartedGatewayAreLogged`, which then failed. It crashed a gateway after a fixed time,
and in four of eight seeds that gateway still held packets, with or without the primary's later crash. It now waits for their commit, and also requires the health `degraded` in between.
