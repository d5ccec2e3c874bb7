# GW-76: a wrong suspicion of a route dropped egress

**Symptom.** During a graceful BGP restart, a tenant only received frames and answered no ping. Behind a strict reverse-path filter it lost 4,006 of 10,251 frames,
and the slice was `unavailable`. At 558fa266 it lost none.

**Cause.** Since the fix of GW-69, silence alone started a move. That move made the routers prefer the target, and they then dropped what the source sent.

**First fix.** A ping with a TTL of 1 let the first router end the suspicion. The loss remained if the first hop was the remote endpoint, or if a filter dropped only the floating address's pings.

**Fix.**

- Silence is now `kUnknown`: the attachment is `degraded`, says that its route is unknown, and stays.
- A suspicion needs a change and a control: probes from the floating address were answered and no longer are, while those from the machine's own address still are.
- The TTL 1 probe is a UDP datagram, so a first hop that ignores pings answers it too. It is also sent from the machine's own address, which gives a control where the spine has no route to that.
- A filter that is added later can still imitate the evidence. The target of a repair therefore announces with the inferior metric, and the source keeps its own. A wrong suspicion then changes no route.

**Rejected, and not built.** Holding egress during the move would stall it for 5 s of every 10, and overflow a busy tenant's queue.
Requiring ICMP Net Unreachable would repair nothing behind a default route to a blackhole, and Linux sends one a second for all addresses of a gateway.

**Conditions.** The last step needs the documented route-map. Routers that prefer the prepended route to a stale one still follow a wrong suspicion, which
needs a filter of both probes, for the floating address alone, that appears after the session's end or less than 210 s before it.

**Cost.** Four probes every 30 s for each active routed address, during which a packet socket filters the machine's input for about 0.5 s.
A lost route that leaves no evidence waits for the operator, as at 558fa266. So does one whose only standby still runs 558fa266.

**Test.** Five tests of `namespaces.bgp_session_loss` failed without the fix: those with `unknown`, `never_had` and `filter_added` in their names. `UnderlayMonitorTest` has the rules.
