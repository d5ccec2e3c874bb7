# GW-59: a strict reverse-path filter drops egress during a floating move

**State.** Fixed by a refusal, after two attempts to make such a move lossless had failed.

**Found by** a model tester of the gateway fixes. 7ed4113 has it too.

**Symptom.** With `rp_filter=1` on the router, a tenant without ingress lost 705 of 4,585 packets in four drains. One with traffic in both directions lost up to 2.

**Cause.** The router accepts the floating address only from the gateway that its route names, and the source sends until it learns of the change.

**Why it seemed unfixable.** A gateway learns of that change only afterwards, and VXLAN acknowledges nothing, so a resent frame could be a duplicate. Only a pause of egress from the announcement
until the route has converged would lose nothing. That lasts up to 3 s, while a slice's queue holds 0.5 s at its rate, and no gateway can tell which underlays need it.

**Attempts.** Both used the first reply to the target's ping as notice of the change. The first stopped the source's egress at that reply. The second treated the reply like a tenant's frame,
which also ends the move at once. The table has the lost packets of one run of four drains each.

| Underlay | Unchanged | Stop egress | End the move |
|---|---|---|---|
| Strict filter, one router, 200 packets/s of egress | 706 | 114 | 121 |
| Strict filter, leaves and a spine | 1,465 | not run | 78 |
| No filter, leaves and a spine, egress at 45% of the slice's rate | 0 | 10,150 of 85,430 | not run |
| No filter, multipath routing by addresses and protocol, ingress only | 0 | not run | 90 of 10,215 |

By inference, the pause overflowed the queue in the third row, and in the fourth the reply took another path than the tenant's frames. Limiting the second attempt to
tenants without recent ingress would not help: tenants that sent about one frame in 2 s lost 4 of 486 in 30 drains.

**Test.** In `namespaces.floating_order`, at first as an expected failure.

**Fix.** "No gateway can tell" was wrong. Before it announces, the target pings from the floating address, and the reply reaches the source. If only the source's own pings
are answered, the move aborts and names the filter. See the [proof](../path-proofs.md) and its cost. The expected failure is a normal test: 558fa266 lost 287 of 325 frames, and now none
is lost, in the refused move and in the next one under a loose filter.
