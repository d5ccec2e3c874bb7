# Stream lanes

## Problem

An attachment was one thread, so shards alone could not carry more than one gateway does. A gateway's crash stopped all of an attachment's flows for 0.4 s.
[The model](model-of-shards-and-lanes.md) has the rules for several active gateways, N1 to N8. It assumes an underlay that obeys nobody: leases, a generation for each link, and claims between lanes.
A stream has one client, which sees every lane. That allows a smaller design.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What a lane is | One gateway process, with an endpoint ID of its own. The attachment keeps its ID at every gateway, so counters, captures and claims work as for standbys. | One lane per gateway name: a restarted process could start a generation that its predecessor still has at some shard. |
| Generations | A *session* is one connection. The lane numbers it, and uses it as the generation of all its links. An eviction by one shard ends it at all. | One per link, chosen by the shard: the forwarding table has one generation per endpoint, and two shards on one switch share that table. N8 makes a readmitted lane drop all its frames anyway. |
| What stops an evicted lane (N4) | The client. The other lanes tell it to close that connection before they deliver any of its flows. | Leases: 120 tenants with six lanes would send 72,000 renewals/s, every failover of over 50 ms would stop egress, and a gateway that pauses after its check still writes one batch late. |
| Proof of death | The client's report that it has closed the connection | An ICMP error or the controller's report: neither covers a living gateway that has lost its client, which must get no flows either. |
| Order of ingress (N6, N7) | The client asks the old lane for a flush, and queues only the flows that move. | A stop record on every lane and one agreed lane record: all flows would wait, and the shards would have to agree on a version. |
| Markers (N1 to N3) | One marker to every lane at each change. Reaching it ends the old map, and passing it starts the new one. The released version is the least confirmed one. | Separate end and start markers: the log would need each lane's unconfirmed end markers. With only the latest, end 3, start 4, end 5 on one lane deadlocks. |
| When a lane starts | Once all shards have admitted it | At the first admission: a shard that has not heard of the session would answer the client's report of its loss, and admit it afterwards. |
| The shared rate | A lane sends the others what it has admitted, whenever that is 10 ms of the contract. A tenant far below its contract causes almost no message. | Cumulative totals: after a partition or at a new lane, they would charge old traffic against a conforming tenant. |
| Where the protocol is parsed | In `Lane`. The socket passes 13-byte records through, so the simulator and the fuzzer run all of it. | In the port, like start and stop records |

[VXLAN lanes](vxlan-lanes.md) need the leases and the claims. They use the same maps, markers and reports.

## What was wrong at first

| Error | Found by | Rule now |
|---|---|---|
| An eviction released waiting packets whose lane had not yet read the eviction's marker. | Writing [the vswitch's side](lanes-at-the-vswitch.md) | A release carries the evictions on which it rests. |
| If all lanes were draining, the vswitch activated all. One had already reported that it was drained, and the controller removed it. I had seen this race, and wrongly thought that it needed a fault. Two overlapping drains suffice. | Seeds 52, 126 and 293 of the first 300 | The active lanes stay active, and an idle one returns only if there is no other. |
| A lane could see a drain, its abort and a second drain, and report success while a shard had yet to see the abort. | Reading the code after that failure | A lane is drained only when every shard has its version of the group. |
| A primary that was cut off from all gateways evicted the busy lanes, because it noticed the failure of an idle lane's path 0.4 s later. | Seed 945 | The delay of an eviction runs only while another lane and a backup keep answering. |
| A drain moved its flows to a paused lane and reported success. That lane's eviction activated the drained one again, which the controller then removed. The first fix of this race had only made it rarer. | A test on real processes with a slow store | A drain needs the release of its marker, which proves that the other lanes work. The lane then ends its session, and starts none until the drain is aborted. |
| After a restore, a timer ended the wait for the gateways, and a report with an older group replaced a working lane. | Reading the code | The adoption waits until each lane that a shard has admitted is reported or evicted. A lane without a session can still be replaced. |

## Measurements

Commit aaa24342, on 32 idle virtual cores (AMD EPYC). No run lost a packet outside a failed lane, except in the last row.

| Scenario | Target | Result |
|---|---|---|
| `lane-drain`, three runs of 720 drains | Worst delay 25 ms | 163, 39 and 52 ms, with 50, 20 and 0 elections. The steady p99 is already 13 to 15 ms. |
| `lane-crash`, other lanes | No loss, and 25 ms | No loss; 20, 34 and 48 ms |
| `lane-crash`, the killed lane | 50 ms | 21, 25 and 26 ms |
| `lane-crash`, the silently lost lane | 450 ms | 374, 371 and 372 ms |
| `bulk-tenant`, one run of 15 s at each rate | 1.5M packets/s | 0.7M has a p99 of 3.6 ms. 1.1M builds a backlog of 3.7 s, and 1.5M one of 10 s. The bottleneck was not located. |
| `large-tenant` | 10M packets/s | No valid run. At 5M the generator, which has one thread for each attachment, sent 55% of its packets, and half of those were lost. |

With 7.5M and 10M packets/s offered, the lab also reported millions of reordered packets. Its sequence numbers have 24 bits, and backlogs of tens of seconds let lanes drift apart by more than that.
With 31 bits, two overloaded runs on a busy machine delivered 67M and 60M packets in order. The second ran to its end, and lost no packet. Its NAT had lost 1.3% of the flows, probably to timeouts behind 60 s of backlog.
The switches used about 20% of a core each, and `SequenceTracker::fill_gap` took 27% of the lab's time. Measuring this tenant needs a generator with several threads for one attachment, and a wider sequence number.

## Links to shards

A fixed attachment has the same links as a lane. Each has the whole ingress queue, because one flow may use the whole contract. A stream is never blocked by a full one: the frame is dropped and counted.
Egress takes one batch from each link in turn. With one link, the cost is one test of a null pointer for each frame.

## Limits

- The Spin model has leases, not the client's fence. Only the simulator checks that, with mutations for the close record, the barrier, the wait and the flush.
- A flush waits for all shards, so a stopped shard delays every flow that is changing lanes.
- A link that is replaced under a connected client, by `--allow-packet-loss` or a shard's loss of state, starts with an empty map. It knows nothing of the frames that the client has not read, and can overtake them.
- The attachments with standbys have moved into `src/gateway`, but their role is still a set of flags.
