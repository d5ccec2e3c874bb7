# GW-79: a target's withdrawal took effect after the move had committed

**Symptom.** A silent tenant began to send while a move's target withdrew the address. With a router that follows each change after 0.3 s, 79 of 1,751 frames were lost.

**First fix.** The source keeps its route until the target's new announcement has converged. That ended the loss, but the frames that the source received meanwhile overtook those that the target held.

**Cause.** The target withdrew because a timer had run out, although the route might already lead to it. The withdrawal and the next announcement then moved the route twice under traffic.

**Fix.** The target withdraws only when a frame or a current echo reply shows that the route still leads to the source, so the withdrawal changes no route.
Without evidence both gateways keep announcing, the attachment reports an unknown route, and the next frame or reply decides. The target now pings until the move ends.
The loss of its BGP session no longer starts a withdrawal either.

The repair of a lost route keeps its timeout, so that it can try another standby. Its [backup route](GW-76-wrong-suspicion-drops-egress.md) is used only if the source has none, and then no frame reaches the source.

**Rejected, and not built.** Merging the two gateways' frames needs a common clock. A relay of the held frames to the source needs a second transfer protocol.

**Conditions.** A router that follows an announcement after more than 3 s, where 1 s is required, still reaches the first fix's path. It loses nothing and can reorder.

**Cost.** A move waits for as long as its remote endpoint stays silent after the announcement.

**Test.** `PathProofMoveTest.ATenantThatStartsToSendOnAnUnprovedRouteKeepsItsOrder`, and `test_the_target_keeps_its_route_...` in `namespaces.floating_order`.
