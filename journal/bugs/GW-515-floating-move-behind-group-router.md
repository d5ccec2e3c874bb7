# GW-515: behind a gateway group's router, a floating move loses packets

**Found by** a model tester of gateway groups.

**Symptom.** With the router of docs/gateway-groups.md, each move of a floating address lost 0.1 s of about half of a light tenant's flows.

**Cause.** That page turned on ECMP for all addresses, which docs/gateways.md excludes for a floating one. By inference, the router uses both routes during a move, and 5 ms of silence at the source end the move before the router has followed the withdrawal.

**Change.** The page now gives each gateway's floating routes another MED, which the router always compares, so they are never equal. With that, the tester's script lost and reordered nothing in 12 moves.

**Rejected, and not built.** Waiting 1 s after each withdrawal would delay every routed move's frames by that time, which exceeds a slice's queue of 0.5 s. Passing late frames on to the target needs a new message, and a rule for their order.

**Fix.** When it withdraws, the source hands its routers 16 datagrams for the floating address, from different ports, and a last one for its own address. If only some of the 16 come back, the route is split, and
the source hands over only once none does, or after 1 s. If all come back, the router is a leaf that prefers its own gateway, and the move continues as before.

**Cost.** One round trip to the router in each routed move. With a split route, the target holds its frames until the router has followed the withdrawal.

**Test.** `namespaces.floating_multipath_silent_endpoint`. With 3,000 datagrams/s it passed without the fix, because the source was never silent for 5 ms. The tester's script lost 64 datagrams in six moves before, and none after.

## ECMP at a later router

**Symptom.** Behind a spine that spreads the address over two leaves, four moves lost datagrams of most flows.

**Cause.** The first frame at the target started the withdrawal, while the spine still sent half of the flows to the source's leaf.

**Fix.** Before it withdraws, the source starts 16 TCP connections from the floating address to the remote endpoint's VXLAN port number. The resets are routed like frames, each with another hash.
If only some reach the source, it gives its route the metric at once, and repeats the probe until none does, for at most 1 s. Waiting after the withdrawal would not do, because the source's leaf may then have no route.

**What failed.** A first version ended each round with a connection from the machine's own address. The test's spine has no route to that address, so the probe never ran.
A round now lasts twice the round trip of one connection at the start of the move, plus 5 ms.

**Cost.** In a routed underlay, the target holds its frames for those two round trips, and with a split route until the routers follow the metric. The remote endpoint gets 17 SYNs in each move, and up to 800 with a split route.

**What remains.** A remote endpoint that answers no SYN, with ECMP beyond the source's next hop. Nothing else that it sends on request has varying ports: all echo replies have one hash, and so have ICMP errors at most routers.
A refusal would end every move to such an endpoint in underlays without ECMP too, and comes too late once the target holds a frame.

**Tests.** `namespaces.floating_multipath_spine` fails without the fix. `namespaces.floating_multipath_known_bug` is the expected failure.

**A regression (GW-1001),** found by a model tester of that fix. With ECMP at the next hop and a route-map without the prepend, each move held its frames for 1.15 s instead of 0.14 s.
The source now withdraws as soon as the next hop itself shows the split: `namespaces.floating_multipath_ignored_metric`.
