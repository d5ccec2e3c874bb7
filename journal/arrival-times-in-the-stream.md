# Arrival times in the stream

## The problem

Arrival times travelled in notices beside the stream, so each handoff had to reconstruct them, and a gateway's did not
([GW-71](bugs/GW-71-moved-backlog-looks-like-a-burst.md)). One *expiry clock* decided what a packet matches, what is deleted and
how fast. Holding it kept firewalls open (FN-37) and stalled switches ([MOV-48](bugs/MOV-48-unbounded-expiry.md)). Running it lost flows (FN-3, FN-43).

## The design, from feature level 3 on

| Question | Time |
|---|---|
| What does a packet match? | Its arrival |
| When does the new timeout start? | The real clock, or requests would expire before they leave (FN-47) |
| What may be deleted? | The watermark of all inputs. At a limit, the real clock. |
| How fast? | The real clock, and the turn's own insertions |

**Time records.** A record shorter than a packet is a control record with a type byte. A time record has 17 bytes: an arrival interval
and a watermark. A gateway writes one per 0.95 ms with traffic, and a vswitch one per change of the interval, only to other vswitches.
A batch ends at a control record, so no function, counter or tenant sees one.

**Clocks.** Retained bytes cannot hold an age, and machines share no clock. Records therefore use the sending endpoint's clock, which
continues through its moves. Each data message has that clock's reading, and the receiver keeps the least delayed sample.

**Rebuilding.** A recipe carries its time records and addresses them like input, so a successor rebuilds identical bytes.

**Idle links.** A vswitch with entries to expire queries senders whose watermark is over 100 ms old. A vswitch that is queried asks its
other senders first. Silence holds the watermark, whatever its cause. `closes_cycle` breaks the dependency on rings, as it does for pins.

## Rejected on paper

| Option | Reason |
|---|---|
| Time records as literals | A backup's queue would have a hole per millisecond. |
| Batches that span time records | Every run of outputs ends there anyway, and each edit format would have to skip them. |
| The clock in a message of its own | A new primary would wait for it, or guess, as with notices. |
| Periodic watermarks | Thousands of idle vswitches would send and log them. |
| Holding the watermark while a path is unreachable | An idle path is probed every 2 s, and a cut before the previous vswitch stays invisible. |
| Matching by the packet's own arrival alone | After an outage, replies may be read before the requests that refresh their entries. A lookup therefore uses the oldest unread arrival of all links if that is earlier. That clock never goes back, runs on under backpressure, and starts at the last log record after a failover. |

## Overload

One NAT was offered 500,000 flows/s, about 1.5 times its capacity, and moved four times; three runs each on 32 idle cores.

| | Moves committed | `table_full` | Elections |
|---|---|---|---|
| 558fa266 | 1 to 3 | Not recorded; 22M to 50M packets lost | 18 to 24 |
| Bounded turns and reclaiming | 4 | 8,306 to 18,047 | 10 to 16 |
| Also time records, and a bound on overdue entries | 4 | 0 | 0, 8, 21 |

The first guess was that reclaiming at the limit is enough. But the tables then grew to that limit, and the NAT delivered 0.6M to 1.1M packets/s
instead of 1.2M to 1.4M. An entry has only a deadline, so the exact rule, a timeout after both its packet's arrival and its processing,
cannot be evaluated. Overdue entries are instead kept for one to two million insertions. An outage inserts nothing, and so loses nothing.

The last row's runs delivered all of their 41M to 115M packets, up to 21 to 56 s late. The bystanders' worst p99 of a second was 12 to 14 ms.
The moves copied 41M to 42M entries with and without the bound. In one further run, the primary
alternated between two switches every 2.1 s, which matches the restoration delay. [A trace](elections-under-overload.md) found the cause.

## Cost

`throughput.yaml` for 8 s at a fixed 6M packets/s, which saturates the primary and so fails the lab's verdict in both versions.
The runs alternated. The later commit has other changes too, and the difference is within the noise. Many thin slices were not measured.

| | Million packets per second of the primary's core |
|---|---|
| 558fa266 | 2.48, 2.70, 2.73 |
| 430483b3 | 2.45, 2.80, 2.54 |

## What remains

- After a failover, the packets up to the next time record have no known earliest arrival, which favors their sender.
- A NAT session that the sweep deletes late starts its port's hold late (FN-24). A TCP mapping with endpoint-independent filtering
  accepts new connections while its last session is overdue.
- A resolution of 999 us let a waiting burst gain a token at 1,000 packets/s, because each vswitch rounds outward. Hence 950.
- Level 2 keeps the notices: `link/arrival_*`, `LinkPort::announce_arrivals`, `ReplicaState::OutputTimes`, and
  `inherit_notices`, `truncate_batch` and `record_outputs` of `ArrivalTracker`. They go with that level.
