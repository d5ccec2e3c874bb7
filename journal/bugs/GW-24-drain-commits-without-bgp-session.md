# GW-24: a drain committed to a gateway without a BGP session

**State.** Fixed by the fifth fix, which refutes the argument under "Why the rest seemed impossible".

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

**Fourth fix.** A silent tenant's move still committed if a policy filtered the route, or the underlay used another protocol. In a routed underlay both gateways now ping the
remote endpoint from the floating address during a move. If the source gets a reply, the move needs one at the target. That takes `CAP_NET_RAW`.
The tests are in `namespaces.floating_order` and `MovableAttachmentTest.ASilentTenantThatAnswersPingsStaysIfTheTargetGetsNoReply`.

**Why the rest seemed impossible.** A router that keeps the older route and one that never got the new route send both gateways the same packets until the source withdraws.
The configuration in the manual of 0.2.0 is of the first kind, so the source must withdraw, and with the second kind that loses frames.
If the remote endpoint sends nothing at all, the two stay indistinguishable after the withdrawal.

**Former tests.** `MovableAttachmentTest.AFloatingMoveAbortsIfIngressEndsWithTheWithdrawal`. `KnownBugASilentTenantMovesToAGatewayWithoutARoute` showed what remained.
So did `KnownBugAMoveToAGatewayWithoutARouteLosesFramesBeforeItAborts`.

**Fifth fix.** That argument assumed that a route-map without a prepend must keep working. The source now keeps its route until the target has given a [proof](../path-proofs.md) of its own.
A routed move whose remote endpoint answers no ping is refused before any announcement, unless the operator gives `--allow-unverified`.
In `namespaces.floating_order`, 558fa266 lost 204 of 413 frames before its abort and moved the silent tenant; now no frame is lost. `PathProofMoveTest` replaces both expected failures.
