# GW-24: a drain committed to a gateway without a BGP session

**Found by** a model tester of the fabric's edge.

**Symptom.** The standby's bgpd had stopped. The move committed after 2.1 s with "safe to stop", and nothing passed afterwards.

**Cause.** The source took silence after its withdrawal as proof of a changed route, although it had received frames until then.

**Fix.** If the source received a frame while the target was announcing, only a frame at the target completes the move. After 2 s without one, the move aborts.

**Cost.** A move also aborts if the tenant happens to stop sending in that second.

**Second fix.** The kernel shows whether a BGP connection is established in the gateway's namespace. A move is refused, before any announcement, if the
source has one and the target none. That covers a silent tenant too. A takeover prefers a standby with a session. The first script lost 0 of 18,289 packets, instead of 2,032.
Its tests are `namespaces.floating_leaf_spine` and `MovableAttachmentTest.ATakeoverPrefersAMoreDistantStandbyThatHasABgpSession`.

**Third fix.** A model tester ended the target's session 0.3 s into a move, which lost 2 s of packets. The source now checks the session until it withdraws its route.
Its test is `MovableAttachmentTest.TheSourceKeepsItsRouteIfTheTargetsBgpSessionEndsInTheMove`.

**Remaining.** If the session is up but a policy filters the route, or the underlay uses another protocol, the frames of those 2 s are lost, and a silent tenant's move commits.
A router that keeps the older route looks the same to both gateways as one that never got the new route, so only a withdrawal tells them apart.

**Test.** `MovableAttachmentTest.AFloatingMoveAbortsIfIngressEndsWithTheWithdrawal`. `KnownBugASilentTenantMovesToAGatewayWithoutARoute` shows what remains.
So does `KnownBugAMoveToAGatewayWithoutARouteLosesFramesBeforeItAborts`.
