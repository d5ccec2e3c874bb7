# Bucket transfers

## Problem

A split or a merge passes buckets from a source shard A to a target B under traffic. Each flow then changes its route twice: its outputs leave B instead of A, and later its sender
steers to B. Neither change may reorder it, whichever primary fails or moves meanwhile. [The model](model-of-shards-and-lanes.md) solves that with an end and a start marker on every link (T4 to T8).

## Decisions

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Order of outputs (T5, N5) | A stops its input until every receiver has committed its outputs, and then cuts over. Lanes confirm an ordinary map marker. | Markers that each receiver pairs. Every kind of receiver would need a wait that survives failovers, link resets and restarts in place, and lanes a report from A to B as well. |
| A receiver that does not answer | The pause precedes the commit and is not logged, so it has a timeout. A resumes, and tries again when that receiver has caught up. | Waiting after the cut-over: a dead gateway at one port of a router would stop the buckets at all ports. |
| A slow receiver | After a timeout, only the input for its port stops, until its backlog is gone. | A longer timeout would stop the other direction too. |
| Order of input (T4, T7, T8) | A acknowledges input only when B has committed all that A forwarded before it. A sender writes one marker to A, and holds its link to B until that is acknowledged. | Markers that B pairs. The acknowledgement also gives a lane's flush and claim the meaning that N7 needs, without a change. |
| Who tells the senders | The controller. Without one, A keeps forwarding. | A's acknowledgements: a restarted gateway could then get an older map than its predecessor had. |
| Hairpinning (T6) | After the cut-over, A and B read only each other for one round trip. | A link from each shard to itself would cost every hairpinned packet a commit, at all times. |
| What is logged | One stage at each end, in a checkpoint that also appends its announcement. The other end logs its reaction before it consumes that record. | Announcements in the next batch: a successor could inherit a stage without one. |
| A full target | It leaves the record in the link until A has consumed its refusal, so A's pause cannot end in a cut-over. | A further round trip in every pause |
| Reused shard indexes | Four bits of each link ID count the uses of the index. | Equal IDs: a removed shard that resumes would be taken for its successor. |

The price is that all of A's buckets wait for a round trip to its farthest receiver, and all of B's for one to each sender. Markers would have cost a distant neighbor nothing.
The Spin model still describes the markers, so only the simulator checks this design.

## What was wrong at first

| Error | Found by | Rule now |
|---|---|---|
| I assumed that a new generation has an empty log. It may continue from an outdated one, and a source in the stage `CUT_OVER` then waited forever. | `--transfers --routers`, seed 14 | A new generation at either end ends every wait for the other. Such a target first erases what it may still have of the buckets. |
| A former primary kept subtracting the copied entries from its count of flows. | `--transfers`, 6 of the first 65 seeds | Every replica clears that count when the transfer ends. |
| The scan waited while the link had 128 KiB uncommitted. A saturated source's changes alone exceed that, by my estimate, and the first copy of `split-merge` was unfinished after 120 s. | The full scenario on a loaded machine | See below. |

## A saturated source

[MOV-101](bugs/MOV-101-transfer-overloads-its-source.md) has the present pacing, which replaced the last row below.

These are single runs of the first transfer of `split-merge` (4.5M flows, 1.2M packets/s), on 32 cores with a load average of 45 to 75. They show only which design converges.

| Version | First copy | Delivered meanwhile |
|---|---|---|
| One step of 1,024 entries per turn, while the link has under 128 KiB | Unfinished after 120 s | 0.1 to 0.4M packets/s |
| The window counts only the scan; two entries per packet; no changes of unscanned slots; prefetches at the target and in the erasure | 20 s | 0.45 to 0.9M |
| 16 entries per packet under a backlog; a hash table instead of sorting the changes | 16 s | 0.3 to 0.45M |
| A successor continues the scan; the larger share only after 0.5 s of backlog | 6.7 s | 0.4 to 0.7M |

The profile of the third run had two processes scanning within 4 s: the primary had changed, and the scan had started again. I had thought that harmless.
The position was already in the replicated counts of copied entries. The changes of one row were not measured separately.

A source without spare CPU time cannot copy without delaying packets: the last run built a backlog of 4.3 s, which a sender without backpressure would lose beyond its ingress queue.
Its erasure, which the next transfer awaits, was unfinished after 23 s.

## Tests

`BucketTransferStage.*` start a crash, a pause, an isolation or a cancellation in seven stages of a split and of a merge, before and after each commits.
Five mutations remove the sender's marker, the delayed acknowledgement, the wait for the outputs, the changes, and the round trip for hairpinning.

## Limits

- B's output watermark ignores the packets that A is forwarding. If B is unavailable then, a later vswitch can expire their flows, as for [any packet between two shards](fixed-shards.md#steering).
- Both directions share the link from A to B. While a sender lacks the new map, a blocked receiver of B therefore stops the other direction too.
- A successor starts an erasure again, and each transfer scans all of the source's entries twice.
- A gateway's handoff and takeover still pass on one link, so shards need fixed or all-active attachments.
- A routed VXLAN lane confirms the marker while frames wait for ARP (GW-130). Seeds 16, 33 and 42 of the first 50 of `--transfers --vxlan-lanes --moves 40` reorder a packet. All three are routed,
  and seed 33 has no drain or data-plane fault; I did not trace their packets. Confirming later would keep the order, but steady traffic to an absent host would then abort every transfer.
