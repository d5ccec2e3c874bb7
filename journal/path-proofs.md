# Proofs instead of timers in a floating address's move

## Problem

GW-23, GW-24, GW-59, GW-69 and GW-72 had one cause: a gateway gave up its route without evidence that another could carry the traffic.
Four fixes of GW-24 had each added a check that ran after the withdrawal. The journal called the rest impossible, because a route-map
without a prepend needs a blind withdrawal. That was a choice, and we have changed it.

## Decision

A reply to a ping from the floating address follows the tenant's route. It proves the sender's reverse path and the recipient's route.
The request's payload names the move, the sender and the size, so either gateway can attribute a reply.

| Step | Evidence | Without it |
|---|---|---|
| The target pings from an address that it does not have yet (`IP_TRANSPARENT`). | The replies reach the source, in each size in which its own do. | Abort. Nothing was announced. |
| The target announces, and the source raises its metric. | A frame at the target, or a reply there while the source gets no frame | The target withdraws and keeps holding for 1 s. Then abort. |

`PathProof` makes these decisions, and `UnderlayMonitor` those of an active gateway. Neither does I/O. `AttachmentMove` has the new stage `kRetracting`.

## Options

| Option | Result |
|---|---|
| Abort at once when the route is not proved | Not built. The route may point at the target, which would drop what it holds; GW-32 lost 92 of 400 frames that way. |
| Let frames suffice if the remote endpoint answers no ping | Built and undone. Frames prove no reverse path, so GW-59 would have stayed behind any ICMP filter. Such a routed move needs `--allow-unverified`. |
| Let that option override a failed proof | Not built. One silent tenant would remove the protection of all others in a drain. |
| Compare only the interfaces' MTUs | It cannot see a switch port with a smaller MTU, which the full-sized ping finds in `namespaces.underlay_link`. Both checks are used. |
| Let the gateway start the move of GW-69 without a controller | Omitted at first, because the target learns a move's outcome from the controller's update. That caused [GW-77](bugs/GW-77-lost-route-needs-a-controller.md). |
| Keep the evidence that GW-60 and GW-69 had required for a suspicion | Built and undone. With FRR, leaves and a spine that had no route to the gateways' own addresses, a stopped bgpd was not repaired in 120 s, at 558fa266 too. A wrong suspicion is now harmless, so the filter detection and its saved flag are deleted. |

## Cost

Median time of `zinnia move` on a shared segment, 20 consecutive moves under traffic, on a loaded machine. The versions alternated.

| Build | 558fa266 | New gateways |
|---|---|---|
| The source began to watch for replies at the target's first answer, and missed the first. | 76 ms | 302 ms |
| It watches before its first query. Each move closed the last one's packet socket, which blocked the probe thread. | 85, 96, 124 ms | 122, 134, 131 ms |
| The socket stays open between consecutive moves. | 73, 71, 66 ms | 69, 70, 65 ms |

The proofs precede the pause of the traffic. A remote endpoint that answers no ping adds 0.8 s to a move.

## What remains

- A router that installs a route late can still form a loop (`namespaces.floating_loop`).
- Two inferences of this list proved right: a wrong suspicion was not harmless ([GW-76](bugs/GW-76-wrong-suspicion-drops-egress.md)), and a withdrawal after a timeout reordered frames ([GW-79](bugs/GW-79-withdrawal-outlives-the-move.md)).
  A suspicion needs evidence again, and so does the target's withdrawal.
- A target of 558fa266 proves only its route, and a source of 558fa266 behaves as before. Both combinations aborted and then moved without losing egress in one run each.
