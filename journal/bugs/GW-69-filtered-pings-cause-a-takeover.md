# GW-69: filtered pings caused a takeover during a BGP graceful restart

**State.** Fixed, unless the filter is added after the floating address has had a reply on that gateway. It was GW-60's remainder, and never released.

**Found by** a model tester of the gateway fixes.

**Symptom.** The remote endpoint dropped only the floating address's pings, the active gateway's bgpd stopped under graceful restart, and the tenant was silent for 6 s.
The standby took over, and 800 of 800 frames were lost while the slice was `protected`. 7ed4113 lost none.

**Cause.** The gateway took missing echo replies for a withdrawn route, without knowing whether the address gets any while it has its route.

**Fix.** Missing replies count only if the address has had one on this gateway. An active gateway with a BGP session pings until then, and a restart in place keeps the result.
The script then lost no frame in five runs.

**Cost.** Two pings after a port opens. Without a reply they go on with backoff, at most 48 in 64 s for each address. If the address has never had a reply and the next hop is intact,
a stopped bgpd causes no takeover, as in 7ed4113.

**Remainder.** A filter that is added later still looks like a withdrawn route. No fix was built. Letting the reply expire would need permanent pings, and a lifetime
above BGP's hold time, because a route can vanish that long before the gateway's session ends.

**Lead.** The test first waited for the gateway's `IcmpInEchoReps`, which stays 0: the kernel counts the replies as `IcmpInCsumErrors`, although the probe receives them.
The inferred cause is that all their fields are zero. A firewall that checks ICMP checksums may drop them, which would look like an endpoint that answers no ping.

**Tests.** `namespaces.bgp_session_loss`, with an expected failure for the remainder.
