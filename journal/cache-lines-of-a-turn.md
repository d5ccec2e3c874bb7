# The cache lines of a turn

## Problem

In `site-rings` a host has 60 primaries and 120 backups, and visits each about once per millisecond. The packets in between evict the cache. At 1.4M packets/s, a host's records had
12 packets each, and 73% of them changed no table. The profile was flat, but its samples lay on the first read of each object: a getter of one instruction had 0.5%.

A microbenchmark on the same Zen 5 virtual machine gave the prices, in ns per cache line:

| Lines | A load that depends on the one before | An independent prefetch |
|---|---|---|
| 6,000, contiguous | 3.9 | 1.0 |
| 6,000, one per 4 KiB page | 6.0 | 1.0 |
| 60,000, contiguous | 16 | 1.1 |
| 4,000,000 | 189 | 3.6 |

The first guess was the TLB, and a contiguous arena per vswitch. The second row refutes it. So the aim was to load fewer lines, and all of them in parallel.

## Changes

Cells are instructions / data misses per packet from `count_instructions.py`, which counts a prefetch's instructions and none of its benefit. The links, timers and scheduler changed between the rows too.

| Change | `thin_primary` | `lone_primary` | `thin_chain` |
|---|---|---|---|
| Before | 4,592 / 89 | 14,387 / 117 | 10,973 / 225 |
| 1. A turn and its commit prefetch the log's cursors, the followers, pins and queues. Deadline ranges are cached. | 4,671 / 89 | 15,093 / 116 | 11,370 / 223 |
| 2. All vswitches share `ChainScratch`. A `WorkingSet` is a flat list. (With local links in place, which gave the chain about 1,250 / 19.) | | 14,234 / 109 | 9,540 / 198 |
| 3. `TableSummary`: a turn without changes visits no table but that of its lookups. The firewall and the NAT list their own lines. (With the scheduler's accounts.) | 4,453 / 84 | 14,294 / 100 | 9,514 / 190 |

Those cases have no NAT, whose turn prefetched nine tables and missed most of its own members: they lie behind an 8 KiB bitmap.

The lists of change 1 were timed on real hosts, with the variant alternating every 13 ms within one run. The machine was shared and the site overloaded, so the turns were long. Times are in ns.

| Prefetched | The prefetch | A turn | A log acknowledgement | All of the primary, per turn |
|---|---|---|---|---|
| Nothing | 67 | 9,463 | 858 | 14,188 |
| Functions, tables and the turn's own members | 807 | 7,842 | 888 | 13,399 |
| And the log, its followers and the queues | 842 | 7,009 | 819 | 12,129 |
| And both links (not kept) | 859 | 6,927 | 834 | 12,103 |
| And the log again at its acknowledgement | 849 | 6,990 | 727 | 12,009 |

Changes 2 and 3 were not timed by themselves. [deferred-log-application.md](deferred-log-application.md) has the backups' part.

## Beside the flat host

The *flat host* is a prototype with the product's functions, tables and log records on flat streams, without loss recovery, time records or a scheduler. Both ran once on the same idle 32-core Zen 3 virtual machine.
Cells are ns per packet on the four hosts, from 2 s of samples, grouped by function name. All hosts were fully busy, so each column sums to four threads divided by the rate, and spare time appears as smaller batches.

| Stage | Product, 2M packets/s | Flat host, 2M | Flat host, 2.8M |
|---|---|---|---|
| Kernel | 484 | 552 | 358 |
| AES-GCM (the flat host has the former library) | 218 | 337 | 288 |
| Copies, and loading the input | 277 | 195 | 180 |
| Backups | 145 | 126 | 75 |
| Waiting for index buckets and entries | 94 | 176 | 106 |
| Functions | 224 | 280 | 194 |
| Turn, log, retention and their prefetching | 155 | 165 | 135 |
| Links, dispatch, tunnels and the loop | 413 | 177 | 101 |
| Median and p99, ms | 9.4, 1,275; without the profiler 5.4, 64 | 0.9, 2.3 | 1.7, 10.9 |

The flat host carries 2.8M only with a p99 above 10 ms, so **the target lies at the limit of these functions and logs**. The product's stages of this file now take about what the flat host's do, but with larger batches:
its median is six times as long. The largest gaps are the links and dispatch, and the copies, of which a chain makes six per packet against the flat host's five.

## Not built

| Idea | Why not |
|---|---|
| One commit for a chain on one switch | The second log would depend on the first, and so would their elections. The flat host gained at most 0.2 us from an unsafe version. |
| No record for packets that change no state | A successor would run their functions again, with another clock, and could duplicate them. Smaller records gain little: edits and changes are 4% of the packets' bytes. |
| No copy of the original bytes for a NAT | It is the one copy whose source and destination are both in the cache. |
| The second vswitch of a chain reads the first one's queue in place | It would save one copy of six, once functions edit a scratch copy. Relays, holes and handoffs all assume that a receiver owns its queue. |
| Hashing the next turn's packets one turn ahead | It would hide two memory latencies per batch, about 0.5 us, for a second parse. A prototype was written, and not measured. |

## One primary

`throughput` saturated at 4.4M packets/s on that machine, as an earlier release did at 4.5M on another. **Its target of 6M is missed.** Of the 225 ns per packet, the two lookups wait 48 and the functions compute about 64.
Lookups and computation alternate in chunks of 128 packets, so overlapping them could give at most 5.6M. `flow-setup` had a p99 of 4.1 ms at 1.5M new flows/s. At its target of 2M it lost nothing in 5 s, but with a p99 of 73 ms.

`hot-firewall` ran once there, with 10 moves 2.5 s apart after 14 s of warm-up. It lost nothing. Times are in ms.

| Figure | Measured | Control | Target |
|---|---|---|---|
| Added delay of the median move | 2.15 | 0.45 | Control + 0.2, **missed** |
| Of the worst move | 3.44 | 0.72 | Control + 2, **missed** |
| Bystanders' p99 | 0.37 | 0.26 | Control + 0.5 |
| Steady median and p99 | 0.18, 0.38 | | A p99 of 1 |
| A move | 533 | | 500, **missed** |

Release 0.3.0 had 1.2 to 2.3 for the median move, so the new path did not change it. **Its cause is not established.** A handoff added 0.3 to 0.45 ms in earlier traces, and adds two hops in virtual time.
A trace of eight moves on a shared Zen 5, whose median move added 1.86 ms, had these times in us after the handoff's record:

| Step | Four of the moves | Earlier trace, on Zen 4 |
|---|---|---|
| The first backup has applied it | 58 to 70 | 60 |
| The target starts its term; has built it | 115 to 145; 164 to 191 | 120; 151 |
| The term's first commit, in all eight | 312 to 538 | 235 |

So most of the delay lies outside the handoff, which was left as it is. Commits of 1 to 2 ms occurred during the copies, but as often just before them, so that machine was too noisy. The next step is the same trace on an idle one, of late commits and long batches over a whole move.
