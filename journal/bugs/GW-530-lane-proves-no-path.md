# GW-530: a drain or an addition commits onto a lane without a path

**Found by** a model tester of the fabric's edge. Partly fixed.

**Symptom.** A gateway with a small MTU or a firewall joined, and lost up to 92% of the datagrams. The drain of the only gateway whose route the router accepted lost all. The slice stayed `protected`.

**Cause.** Only the BGP session was checked.

**Fix.** Before its session, a lane tests its interface's MTU and its firewall as a move's target does, and waits while another lane is better ([GW-513](GW-513-lane-without-uplink-keeps-egress.md)).
A draining gateway keeps its route if 12 outer source ports have reached it since the last frame at each other announcing gateway. The drain then aborts without loss.

**Cost.** With ECMP, the last 12 ports reach the same of two gateways in one case of 4,096, and such a drain waits for another flow. An underlay that hashes no ports, which the manual excludes, cannot drain the gateway that it prefers while 12 ports use it.

**What remains.** With fewer than 12 ports since the route was refused, nothing shows it, and the drain commits. A filter or a small MTU beyond the gateway's first router is not found either.
A floating address's pings do not help: all replies have one hash, so they prove one gateway. Replies with varying ports, such as TCP resets, would. That was not built.

**Second fix.** A lane also needs its routers to return a full-sized datagram to its VXLAN port, if another lane's do. [GW-752](GW-752-router-filter-passes-the-proofs.md) describes that probe, and [GW-751](GW-751-only-the-first-next-hop-is-probed.md) that of all next hops.
Behind a router that returns nothing, a gateway repeats it every 2 s, and a lane's start waits up to 0.8 s for the others' reports. A filter that drops the probe at one gateway alone keeps its lane from starting.

**Tests.** The joining and the draining gateway in `namespaces.anycast_path`.

**A regression of the fix,** found by a model tester of it. A restart in place lost the time of the last frame, so the gateway reported a long silence. Another
gateway then took its route for unused, aborted its own drain, and lost 79 datagrams on SIGTERM. The silence now starts at the restart:
`AnycastRoute.ARestartInPlaceProvesNoEarlierSilence`.

## Why the rest has no proof

Only a datagram from `vxlan.remote` to the VXLAN port shows that every filter on its way passes it. A VXLAN endpoint answers no request with one, and the tenant's own frames follow the route, so the first that can test
the target's path is one that the filter drops. A gateway's own datagram returns at the first router, and on a shared segment at none.
A refusal would have to cover every underlay with a second router or a bridge, so it would refuse nearly every move.

A lane's MTU beyond its first router is no such case: full-sized pings from the machine's own address could show it where the remote endpoint answers them. That was not built.
