# GW-76: a wrong suspicion of a route dropped egress

**Symptom.** During a graceful BGP restart, a tenant only received frames and answered no ping. Behind a strict reverse-path filter it lost 4,006 of 10,251 frames,
and the slice was `unavailable`. At 558fa266 it lost none.

**Cause.** Since the fix of GW-69, silence alone starts a move. The router followed the target's announcement, and then dropped what the source sent.

**Fix.** A gateway without its session also sends a ping with a TTL of 1. The first router's Time Exceeded message needs its route to the floating address, so it ends the suspicion.
It counts only if the remote endpoint answers no ping from the machine's own address, because an endpoint that answers gives evidence about the whole path.

**Rejected.** Holding egress during the move would stall it for 5 s of every 10, also behind loose filters. Requiring an earlier echo reply, as 558fa266 did, leaves such a tenant's lost route unrepaired. Neither was built.

**What remains.** The loss is unchanged if the first hop sends no Time Exceeded message, as when it is the remote endpoint itself, or if a filter drops only the floating address's pings.
By inference, a first hop with a static route to the gateway hides a lost route from a tenant that answers no ping, as at 558fa266.

**Cost.** Three pings instead of one every 250 ms, while a gateway has neither its session nor ingress.

**Test.** `FilteredTenantBehindRouterTest` in `namespaces.bgp_session_loss`.

An expected failure in that program shows the remaining false report. No fix of it was built: a silent endpoint that answers no ping gives no evidence of its route,
and trusting the route would leave a lost one unrepaired.
