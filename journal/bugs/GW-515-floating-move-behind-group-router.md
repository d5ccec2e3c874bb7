# GW-515: behind a gateway group's router, a floating move loses packets

**Found by** a model tester of gateway groups. Fixed if the ECMP router is the source's next hop.

**Symptom.** With the router of docs/gateway-groups.md, each move of a floating address lost 0.1 s of about half of a light tenant's flows.

**Cause.** That page turned on ECMP for all addresses, which docs/gateways.md excludes for a floating one. By inference, the router uses both routes during a move, and 5 ms of silence at the source end the move before the router has followed the withdrawal.

**Change.** The page now gives each gateway's floating routes another MED, which the router always compares, so they are never equal. With that, the tester's script lost and reordered nothing in 12 moves.

**Rejected, and not built.** Waiting 1 s after each withdrawal would delay every routed move's frames by that time, which exceeds a slice's queue of 0.5 s. Passing late frames on to the target needs a new message, and a rule for their order.

**Fix.** When it withdraws, the source hands its routers 16 datagrams for the floating address, from different ports, and a last one for its own address. If only some of the 16 come back, the route is split, and
the source hands over only once none does, or after 1 s. If all come back, the router is a leaf that prefers its own gateway, and the move continues as before.

**Cost.** One round trip to the router in each routed move. With a split route, the target holds its frames until the router has followed the withdrawal.

**What remains.** ECMP at a later router, such as a spine, or behind a router that returns no [such datagram](GW-752-router-filter-passes-the-proofs.md).

**Test.** `namespaces.floating_multipath`. With 3,000 datagrams/s it passed without the fix, because the source was never silent for 5 ms. The tester's script lost 64 datagrams in six moves before, and none after.
