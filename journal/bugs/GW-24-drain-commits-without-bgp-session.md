# GW-24: a drain committed to a gateway without a BGP session

**Found by** a model tester of the fabric's edge.

**Symptom.** The standby's bgpd had stopped. The move committed after 2.1 s with "safe to stop", and nothing passed afterwards.

**Cause.** The source took silence after its withdrawal as proof of a changed route, although it had received frames until then.

**Fix.** If the source received a frame while the target was announcing, only a frame at the target completes the move. After 2 s without one, the move aborts.

**Cost.** A move also aborts if the tenant happens to stop sending in that second.

**Remaining.** The tenant's frames of those 2 s are lost, and the move of a silent tenant still commits. A router that keeps the older route
looks the same to both gateways as one that never got the new route, so the source can tell them apart only by withdrawing. Avoiding that needs
the routing daemon's state, which a gateway does not have.

**Test.** `MovableAttachmentTest.AFloatingMoveAbortsIfIngressEndsWithTheWithdrawal`. `KnownBugASilentTenantMovesToAGatewayWithoutARoute` shows what remains.
So does `KnownBugAMoveToAGatewayWithoutARouteLosesFramesBeforeItAborts`.
