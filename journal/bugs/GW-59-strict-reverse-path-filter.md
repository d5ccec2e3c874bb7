# GW-59: a strict reverse-path filter drops egress during a floating move

**State.** Open. No fix was built, because none can cover every rate.

**Found by** a model tester of the gateway fixes. 7ed4113 has it too.

**Symptom.** With `rp_filter=1` on the router, a tenant without ingress lost 705 of 4,585 packets in four drains. One with traffic in both directions lost up to 2.

**Cause.** The router accepts the floating address only from the gateway that its route names, and the source sends until it learns of the change.

**Why it stays.** A gateway learns of that change only afterwards, and VXLAN acknowledges nothing, so a resent frame could be a duplicate. Only a pause of egress from the announcement
until the route has converged would lose nothing. That lasts up to 3 s, while a slice's queue holds 0.5 s at its rate, and no gateway can tell which underlays need it.

**Test.** An expected failure in `namespaces.floating_order`.
