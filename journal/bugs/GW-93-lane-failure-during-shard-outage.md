# GW-93: a lane failed while a shard was unavailable

**Symptom.** With one of two shards unavailable for 2 s, a gateway was killed. Its flows of the *available* shard waited 1.26 s in the simulator,
and the other shard lost 1,056 to 1,125 packets that were sent long after the kill.

**Causes.**

1. The client moves a flow only after the echo of its lost record, and that needs the eviction at every shard.
2. A returning shard read its backlog before the reports that named the lost session, and steered it by its old map.

**Fix.**

1. If one shard has evicted the session and another has not within 50 ms, the lane sends a *fence* record. The client repeats it on all connections and
   moves the flows. Each lane suspends its link to a shard until that one has evicted the session, so the wait is per shard.
2. After an election, a loss of its majority or a pause of 50 ms, a primary reads no input until one lane of each port has answered a poll, for at most 200 ms.
   The answer repeats the poll's time, because a paused process first reads old reports. A port without a working lane is polled too, and gets no packets until then.

**Rejected.**

| Option | Objection |
|---|---|
| Every lost record is a fence. | Each drain and crash would delay the other lanes' flows by a round trip to the shards. |
| Echo the lost record after the first eviction. | A connection that opens later would know nothing of the loss, and could overtake the closed session's frames. |
| Send the dead lane's queue through the others. | Its first window has been transmitted, and may have been delivered. |

**Cost.** A failover of a vswitch with lanes waits for one round trip to its nearest lane. A planned move does not. A restart in place is refused while frames wait behind a fence.
A router that is cut off from all lanes of one port has no backpressure, so it still loses what it has queued for a lane that fails meanwhile.

**Tests.** `LaneFailureDuringShardOutage.*` pause the shard, isolate its hosts, or cut them off from the gateways. All three failed in both ways without the fix.
`LaneTest.FramesBehindAFenceWaitOnlyForTheirOwnShardsEviction` covers the order.
