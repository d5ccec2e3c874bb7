# GW-23: a floating address's move dropped packets in a leaf-spine underlay

**State.** Fixed for routers that install a route within 1 s. Without the documented route-map, a move aborts without loss.

**Found by** a model tester of the fabric's edge.

**Symptom.** With FRR and the manual's configuration, each move lost 50 ms of the tenant's traffic, uncounted. The project's test had one router, and lost nothing.

**Cause.** The spine kept the older route, so the source's leaf never learned the target's. The withdrawal left that leaf without a route.

**Fix.** The source first gives its address the metric 1. The manual's route-map turns that into a longer AS path, so every router changes to the
target while the source's route still exists.

No fix was found for the former route-map. FRR exports the metric as MED, which does not pass the leaf's AS, and a shorter prefix would cover other addresses.

**Cost.** Operators of such an underlay must add four lines to FRR's configuration. Without them the loss remained until the third fix.

**Test.** `namespaces.floating_leaf_spine`. With the new route-map and without the metric, it lost 5 or 6 echo replies in each of its four moves.
`namespaces.floating_without_prepend` was the expected failure for the former route-map.

**The transient loop.** [Rare TTL expiries](../review-of-changed-tests.md#a-loop-in-the-underlay) became repeatable by pausing one router's zebra for 0.6 s
during a move. One run of six moves each, four of them with a pause:

| Routers | Lost in loops | Other losses |
|---|---|---|
| Default | 452 | 0 |
| `bgp suppress-fib-pending` | 0 | 30 |

The loop is between two routers that both have a route, so no gateway can prevent it. A fix was built and undone: that setting on every router, with a source
that waits 3 s instead of 1 s before it withdraws, on the guess that the withdrawal overtook the slower announcement. Without the subtraction of TTL expiries, the
test then lost 29 to 200 packets in 7 of 9 runs (FRR 8.4.4), far more than the loops do. The cause of those losses is unknown.
`namespaces.floating_loop` is the expected failure.

**Second fix.** The claim that no gateway can prevent the loop was wrong. A loop needs two adjacent routers that change at once, and the gateways choose the order:

| Step | Router that changes |
|---|---|
| The target announces the address. | The target's leaf |
| After 1 s, the source prepends its AS once, instead of four times. | The spine |
| The source withdraws after a frame has reached the target. | The source's leaf, which no longer gets packets |

Each run had 12 moves, with one router's zebra paused for 0.6 s in each:

| Metric | Prepended | Lost packets |
|---|---|---|
| At once | 4 | 236 |
| After 1 s | 4 | 19 |
| After 1 s | 1 | 0 and 0 |

Every move in a routed underlay takes 1 s longer. `namespaces.floating_order` checks the order, and `namespaces.floating_leaf_spine` no longer subtracts TTL expiries.
The expected failure pauses zebra until the loop forms. No gateway can see a router's forwarding table, so every finite wait can be too short.

**Third fix.** The source withdraws only after a [proof](../path-proofs.md) of the target's route, so a missing prepend aborts the move and names the route-map.
An underlay with one router now needs the prepend too. `namespaces.floating_without_prepend` is a normal test: no echo reply is lost, and at 558fa266 the move commits.
