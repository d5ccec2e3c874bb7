# GW-69: filtered pings caused a takeover during a BGP graceful restart

**State.** Fixed. It was GW-60's remainder. The last fix replaces the earlier ones.

**Found by** a model tester of the gateway fixes.

**Symptom.** The remote endpoint dropped only the floating address's pings, the active gateway's bgpd stopped under graceful restart, and the tenant was silent for 6 s.
The standby took over, and 800 of 800 frames were lost while the slice was `protected`. 7ed4113 lost none.

**Cause.** The gateway took missing echo replies for a withdrawn route, without knowing whether the address gets any while it has its route.

**Fix.** Missing replies count only if the address has had one on this gateway. An active gateway with a BGP session pings until then, and a restart in place keeps the result.
The script then lost no frame in five runs.

**Cost.** Two pings after a port opens. Without a reply they go on with backoff, at most 48 in 64 s for each address. If the address has never had a reply and the next hop is intact,
a stopped bgpd causes no takeover, as in 7ed4113.

**A filter that is added later** also looked like a withdrawn route. From 10 s after the last reply, ingress now makes a gateway with a BGP session send up to eight pings in 2 s.
If none is answered and more ingress follows, the route exists, so the address counts as one that never had a reply. That costs two pings in 10 s for each address with ingress.

**What those fixes left.** Without that ingress, or if the session ends within about 12 s of the filter, the gateway observes the same as after a withdrawal: no frame, and replies only to its own address.
Letting the reply expire without ingress would prevent real takeovers, because a route can vanish a hold time before the gateway's session ends.

**Invalid checksums.** The gateway's kernel counted the replies as `IcmpInCsumErrors`. All their fields were zero; with sequence number 1 it counts them as `IcmpInEchoReps`.
The switch reads no ICMP counter, so nobody can mislead it through one. From the source, it accepts a reply with the right addresses on any interface of its network namespace, so also from a TAP device there. That was not tested.

**Their tests.** `namespaces.bgp_session_loss`, with an expected failure for the remainder. Without their fixes, its test of the checksum fails, and that of a later filter sees no ping.

**Last fix.** The gateway is alive, so missing replies no longer cause a takeover. It sets `requests_move`, and the controller starts a move that needs the [proof](../path-proofs.md)
of the target's route. A wrong suspicion aborts without loss, and the request is repeated after 5 s. The pings that detected filters are gone.

That repair needed a controller until [GW-77](GW-77-lost-route-needs-a-controller.md) was fixed. A silent tenant that filters ICMP is `unavailable` during a graceful restart, because its route is unknown.

The expected failure had sent no frame and cordoned the only standby (TST-14). Its successor keeps the standby, counts the frames of both directions under the stale route,
and then requires the move once the route changes. At 558fa266 no ingress arrived in 120 s.

That test once missed 1 of 389 egress frames. The probable cause was the preceding test's reader thread: after a signal, its blocked `recv()` restarts on the reused descriptor
and takes one datagram. A small program showed that effect, but 57 further runs of the test did not. The readers are now joined. Afterwards 36 runs lost nothing,
15 of them with a frame interval of 0.3 ms instead of 10 ms.
