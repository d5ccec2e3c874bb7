# Streams and links on events

**Problem.** In `node_benchmark`'s `thin_primary`, a packet cost 7,776 instructions, of which about 2,100 were in streams, links and their paths. A primary called each link's `transmit()` three times per record.
Each call updated the reserve, aligned the stream with its queue, looked up the path, and encoded the header.

Figures are instructions / data misses per packet under Callgrind. Other layers changed between the steps, so the table gives the functions that each step touched, and a total only where nothing else changed.

| Step | Measured | Before | After |
|---|---|---|---|
| A stream stores its route and its due time. A link stores its header, skips a dormant reserve and an aligned stream, and has its cold fields last. | `Link::transmit()` with `LinkSender`, the reserve and the scheduling of acknowledgements | 442 | about 275 |
| A link is a work item, which its events enqueue | `Link::transmit()` and `LinkSender::transmit()` | 311 / 6.6 in 1.43 calls | 104 / 2.9 in 0.46 calls |
| A segment's way into the outbox is one function, and its record has 32 bytes instead of 40 | `transmit_stream()` with its former callees | 472 | 371 |
| Control records are read in place, and progress behind a lazy acknowledgement schedules nothing | Total, with one rebase between | 5,065 / 93.7 | 4,995 / 90.9 |
| Probes by loss interval | `thin_loss` above `thin_primary` | 853 / 8.2, or 16.8% | 236 / 3.8, or 5.1% |

## Decisions

**One item per link, not per stream.** An acknowledgement leaves early beside reverse data, so both directions run together. Logs keep one item for all followers, since their header changes with each commit anyway.

**Shared state wakes its links.** A link's queue is filled by recoveries and extended by a successor, and its peer's location changes in the forwarding table. Both have `Watchers`, so no caller has to remember the link.

**A record per segment stays.** The design proposed one mark per send, and a cold structure that divides marks after a loss. A thin send has 1.5 segments, and all handling of their records takes about 50 instructions per packet.
Marks would save a third of that, and need a second representation for repairs. They were not built.

**The reserve is dormant** once no move is recent and the smallest backlog since is at most a page. Lazy acknowledgements keep that backlog above zero, so it then stays instead of decaying further.

**Losses are located by interval.** `LossLocator` lists the lazily acknowledged sends by datagram number. When a path's acknowledgement counts a loss, the streams in its interval send an empty segment, whose answer shows the gap.
Resending their segments at once would save a round trip, but repeat up to 32 datagrams per loss. Above 1% of loss, or when a loss comes with a queue, acknowledgements are prompt for a second, as before.
Logs still shorten their probe timeout after any loss, because only that finds a lost acknowledgement quickly. That is presumably most of the remaining 5%.

**Repairs on long paths are sent twice.** With 2.5% of loss over 150 ms, the worst delay was 1,312 ms with single repairs, and under 1,100 ms with two or three copies. A parity code was not tried.

## Lost wake-ups that the checker found

| Cause | Fix |
|---|---|
| A link with new room woke the item that schedules turns, which ran only in the next poll. | It wakes the turn itself. |
| A hold of the input ended without a wake-up. A link's timer had hidden that. | The setter wakes the owner. |
| A successor's record grew a hole in a draining primary's queue. | That enqueues the queue's watchers too. |
| After an outage, a later acknowledgement reported the same datagrams again, whose streams were no longer listed. | A probe ends the lazy state of all earlier segments. |

## What did not hold

The first step was to leave the simulator's digest unchanged. It was merged with the second, so the digest changed, and only the checkers judged it.
Every change of timing draws the scripted tests' jitter anew. `LaneCapacity.DrainOntoANarrowPathAborts` with VXLAN fails at 5 of 14 other seeds without the probes by interval, and at 4 with them.

## What remains

These layers still take about 1,500 instructions, with no line above 25. `transmit_stream()` has 360, the parsing of link messages 110, the pacing 60, and prefetches about 150.
A receiving link allocates and frees a page for each turn, for 80.
