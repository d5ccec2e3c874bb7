# GW-752: a move committed behind a router that filters the VXLAN port (partly fixed)

**Found by** a model reviewer of the history (H14), as the remainder of [GW-81](GW-81-target-firewall-drops-ingress.md).

**Symptom.** The router dropped UDP port 4789 towards the target. The pings passed, and the move committed.

**Cause.** No probe with that port left the target's machine and returned. The remote endpoint answers no VXLAN packet.

**Fix.** Like BFD's echo function, each gateway sends its routers a datagram from and to its own address, with the VXLAN port. That crosses the network card, the switch port and the router's filters
in both directions before any route changes. The target needs it back if the source gets its own back. [Lanes](GW-530-lane-proves-no-path.md) use the same probe.

**Rejected, and not built.** Aborting if frames reached the source and none reaches the target. A tenant that pauses looks the same, so that would bring back the withdrawal without evidence of
[GW-79](GW-79-withdrawal-outlives-the-move.md), and the frames until the abort would be lost anyway.

**Cost.** A filter that permits only the tenant's addresses, at the target alone, aborts the move, which then needs `--allow-unverified`. A router that returns nothing blocks the probe thread for 50 ms of every 200 ms of a move.

**What remains.** A filter beyond the first router, or on a segment shared with the remote endpoint. A router that returns nothing to the source either.

**Tests.** `PathProofTest.TheTargetsRouterMustReturnADatagramIfTheSourcesDoes`, and the first step of `namespaces.floating_route`.
