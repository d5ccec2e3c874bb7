# MOV-4: a dead gateway blocked a vswitch's repairs and other ports

**Found by** the model testers of replication and of the clients' record.

**Symptom.** A fixed gateway was down, and the primary failed. Every repair then aborted, a router's other ports stopped after 16 MiB, and the next restart lost the state.

**Cause.** The successor had holes in its outputs whose input only that gateway held. It waited without a limit, the holes pinned the input of every port, and no handoff was allowed,
because a learner would lack the holes' recipes.

**Fix.**

- After 200 ms without progress, the holes are *deferred*: their recipes are logged again, for each new learner too, and they pin only their own input. Repairs and moves continue, and any later primary rebuilds the outputs if the sender returns.
- When a gateway becomes unreachable, a running primary logs the outputs of its input literally. A later failover then needs nothing from it.
- A router abandons a port's holes if newer packets wait behind them: after 10 s, or after 1 s if that queue is nearly full.

Abandoning every hole after 1 s would have been simpler, but loses the packets of a gateway that is only paused, which an existing test forbids.

**Cost.** After two simultaneous faults, a timer can now lose packets that a gateway would have supplied later. Waiting would hold back or drop the packets of other gateways instead.

**Tests.** All ten cases of `RouterWithSilentGateway` fail without the fix.
