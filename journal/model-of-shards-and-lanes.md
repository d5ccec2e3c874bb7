# The model of shards and lanes

A split must be a move, with all five promises, also while gateways join, leave and fail. The design had been
argued from the source, in two separate proposals. `model/shards.pml` checks both together before any code depends on them.
`model/README.md` has the resulting rules, T1 to T9 and N1 to N8.

## One model or three

Separate models of the transfer, of egress and of ingress would each be small. But both errors that the search found in the proposals need
a transfer and an eviction together, so there is one model, with scenarios that enable its parts.

A shard's step is one committed record, and a link is a reliable queue. `replication.pml` and `retention.pml` justify that, and
repeating their elections here would multiply 5 million states by about a million. Progress is checked at the end of each run. A step that
ends all faults keeps an eviction from hiding a deadlock.

## What changed in the design

I suspected each of these while writing the model. The proposed rule is kept as a fault switch, and the search confirms that it fails.

| Proposal | Counterexample | Rule now |
|---|---|---|
| At a claim, both lanes adopt the higher of their shard maps. | The map rises after that exchange. The source commits the old lane's packet by forwarding it, and answers the claim. The new lane's end marker has already passed, so its packet reaches the target first. | N7: a shard answers only when the target has committed what it forwarded. The exchange of maps is then unnecessary. |
| A readmitted lane drops its queued frames for that shard. | The lane decides by a stale map. A frame belongs to shard 0 when shard 1 readmits it, and to shard 1 when shard 0 does. It survives both, and follows its successor. | N8: it drops every frame that is in no link yet. |
| Nothing said about a readmitted lane's ports. | Evictions replaced its answer, so it still owns the port, and passes frames that wait at the other lane. | N8: it gives up all ports. |
| A reset link repeats the markers. | A sender that opens a link with the old map sends packets behind the end marker that the reset implied. | T7 and T8: a reset counts as an end marker, and a link opens only once its sender has the shard's map. The markers then need no generation. |
| Nothing said about markers at an eviction. | A lane that is readmitted after the activation has no start marker. When the other lane is evicted, it writes the target's packet before the source's. | N4: an eviction writes start markers. |

T7 also removes a wait: an evicted lane does not delay the slice's next transfer.

## A wrong guess

I expected that writing the output markers first on the hairpin links would reorder packets. It does not if both shards do so (687,603 states,
no violation): the target's end marker then waits behind its own start marker. Only different orders at the source and the target fail.

## Bounds

`TRANSFER_TO_LANES` with two transfers has 15,452,828 states and no violation. It takes a minute, so the tests run one transfer; use
`CPPFLAGS=-DTRANSFER_COUNT=2`. Queues are unbounded, so the model says nothing about deadlocks through backpressure. The simulator must cover those.
