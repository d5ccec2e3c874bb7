# GW-79: a target's withdrawal took effect after the move had committed

**Symptom.** A silent tenant began to send while a move's target withdrew the address. With a router that follows each change after 0.3 s, 79 of 1,751 frames were lost.

**First fix.** The source keeps its route until the target's new announcement has converged. That ended the loss, but the frames that the source received meanwhile overtook those that the target held.

**Cause.** The target withdrew because a timer had run out, although the route might already lead to it. The withdrawal and the next announcement then moved the route twice under traffic.

**Fix.** The target withdraws only when a frame or a current echo reply shows that the route still leads to the source, so the withdrawal changes no route.
Without evidence both gateways keep announcing, the attachment reports an unknown route, and the next frame or reply decides. The target now pings until the move ends.
The loss of its BGP session no longer starts a withdrawal either.

The repair of a lost route keeps its timeout, so that it can try another standby. Its [backup route](GW-76-wrong-suspicion-drops-egress.md) is used only if the source has none, and then no frame reaches the source.

**Rejected, and not built.** Merging the two gateways' frames needs a common clock. A relay of the held frames to the source needs a second transfer protocol.

**Conditions.** A router that follows an announcement after more than 3 s, where 1 s is required, still reaches the first fix's path. See [the remainder](#the-remainder-a-router-that-needs-over-3-s).

**Cost.** A move waits for as long as its remote endpoint stays silent after the announcement.

**Test.** `PathProofMoveTest.ATenantThatStartsToSendOnAnUnprovedRouteKeepsItsOrder`, and `test_the_target_keeps_its_route_...` in `namespaces.floating_order`.

## The remainder: a router that needs over 3 s

We believed that such a router only reorders. That holds if it is slow once. One that delays every change replays the announcement and the withdrawal after the move has ended.
In the node tests' fabric, with 10 frames a second for 30 s:

| The router's delay | Lost today | Lost without the timeout |
|---|---|---|
| 1 s, 2.5 s | 0 | 0 |
| 3.5 s | 6 | 0 |
| 5 s, 10 s | 30, and the move aborts | 0 |

| Option | Result |
|---|---|
| [No timeout](../alternatives/no-route-timeout.patch): a target with a BGP session announces until the route follows. | Built. It loses and reorders nothing. But a move with a filtered route or without the route-map then never ends, and blocks the drain. Release 0.2.0 documents that abort, and GW-23 and GW-24 are fixed by it. A cancellation would have the same race as the timeout. |
| Merge the two gateways' frames by time | Not built. It helps only while the target still holds frames, so for delays of 3 to 4 s, and restores no lost frame. |
| A longer timeout | Not built. It moves the limit, and delays each report of a wrong route-map. |

A gateway sees the same frames and replies whether a router has rejected its route or has yet to install it. Any abort in finite time is therefore wrong for some slower router.
We keep the abort. The expected failures are the two `PathProofMoveTest.KnownBug...` tests.
