# GW-529: the priority class exceeded its share (partly fixed)

**Found by** a model tester of the manual's claims, in three forms.

**Fixed: 98% instead of 75%.** The scheduler credited the priority class for each ordinary frame that it selected, also if a signal then
dropped it. A dropped frame now leaves the credit unchanged. `FlowQueues.CreditThePriorityClassOnlyForDeliveredFrames` measured 85% before
the fix, and the original case now measures 75.0%.

**Fixed: the oldest frame decided a flow's class** for as long as the flow had a backlog. One EF frame gave a bulk flow three quarters of the rate, and one frame without EF left a priority flow a fair share.
A flow now changes its class, with all its waiting frames, when over two thirds of them belong to the other. Three tests of `FlowClass` fail without that.

| Rule | Objection |
|---|---|
| The class of the first waiting frame | Not built. Alternating DSCPs would move the whole backlog for each frame. |
| Priority while all frames have it | Not built. One unmarked frame would put a marked flow behind the bulk flows. |
| Priority while any frame has it | Not built. A bulk flow with a few marked frames would get no drop as a signal. |

**Cost.** One more lookup for each frame that enters or leaves a busy queue. A change of class follows a third of the flow's backlog in other operations, which amortizes it.

## Open: shards

A shared egress serves the shards' links in turn, so each of N shards gets 1/N of it, and its priority class three quarters of that. A priority flow above this share waits for seconds, although the slice has room for it.

| Option | Objection |
|---|---|
| While one queue's priority frames wait, the other queues hold back their ordinary frames. | Not built. The gateway sees the same backpressure if that shard alone is slow or has failed. Its fault would then cut every other shard to a quarter of its rate. |
| The later hops serve a link by its priority frames. | Not built. A link is one FIFO stream with promised offsets, so each hop would need a class for each link, which is a new format. |

Neither is impossible, and no frame is lost or reordered meanwhile. `ShardedOverload.KnownBugPriorityGetsOnlyTheShareOfItsShard` is the expected failure, with one shard as its control.
