# The cost of one busy vswitch

## Problem

The second protocol saturated `throughput` at 3.9M packets/s on Zen 3, against 4.9M for c969974. The targets are 6M packets/s and 2M new flows/s, each with a p99 under 5 ms for 30 s.
**The regression is gone. Both targets are still missed.**

Every figure here is from a Zen 5 virtual machine whose other cores ran compilers, at a load average of 35 to 150. The scenarios had 8 reserved CPUs: one for each
packet thread, two for the generator, and one for a controller and all control threads.

## Method

One program's rate varies by nearly a factor of two from second to second, so separate runs cannot resolve 5%. Small changes were instead compiled into one saturated primary, which drew a
random subset of them every 8 ms and logged each interval's packet count. A change's effect is the mean deviation from the median of the neighboring 20 intervals. One run of 7 s
gives a standard error of 0.6 to 0.8%, and an unused bit measured -0.5 to +0.2%. [The patch](alternatives/one-miss-lookups.patch) has the instrumentation.

## Roofline

Independent reads of huge pages, in ns per lookup, with 128 prefetches followed by 128 loads:

| Memory | 8 MiB | 32 | 160 | 512 |
|---|---|---|---|---|
| One line | 1.8 | 3.8 | 5.2 | 6.0 |

At about 160 MiB, which is the size of the tables in `throughput`, batches of 32, 64 and 256 take 10.2, 7.2 and 4.5 ns. Two adjacent lines take 6.1 ns, and a bucket followed by its entry 8.8.

| ns per packet, firewall and NAT | Roofline | Its basis | Profile at 6.2M packets/s |
|---|---|---|---|
| Two lookups | 18 | The reads above | 37, with their instructions |
| AES-GCM | 14 | About 150 bytes in, out and logged, at [126 ns per datagram](cipher-choice.md) | 17 |
| Kernel | 25 | As measured; it is [a bare socket's](per-byte-cost.md) cost for those bytes, or less | 25 |
| Parser, functions, links, log and four copies | 48 | An estimate: [520 instructions](lossless-rate.md) and 150 for the links, at 14 per ns | 82 |
| Total | 105 | | 161 |

The fastest seconds, at 7.0M packets/s, are 1.4 times the roofline, and the median run is 1.7 times. A new flow is three packets without translations, four bucket misses
and about 2,200 instructions in the functions and tables. That gives a roofline of about 320 ns, against 390 in the fastest second and 720 in the median run.

## Each change

| Change | Effect on a saturated primary's time per packet |
|---|---|
| [Translations in 6 bytes](log-compression.md), and no list of outputs for an intact batch | -8% (single runs) |
| Busy backups and gateways [sleep on a timer](ingress-moderation.md), so no send wakes them | The wake-ups fell from 5.4% of the profile to 0.3% |
| Turns of 3,072 packets per port instead of 1,024, while no other slice is active | -5.8%; 2,048 gave -1.8 to -2.7% |
| Prefetch the queue's next segment when receiving, and when sending | -2.0%, and -2.1% |
| No clock read for each datagram | -2.2% |
| Prefetch buckets, and entries, in loops that do nothing else | -1.0%, and -1.1%; nothing in the microbenchmark |

[Longer turns](packet-path-cost.md#what-failed) had been rejected because their gain was within the spread of separate runs. It implies a fixed cost of about 30 us per turn.

These apply to writes. The first four landed together, and took single runs of `flow-setup` from 3.1M to 6.1M packets/s; the core's speed is part of that, as the results below show.

- **[Compressed change sets](log-compression.md).**
- **Expiry and dirty slots work on bit sets** of 64 slots, and the overflow buckets of an index are prefetched. Applying a snapshot fell from 56 to 58 ns per entry to 48 to 50.
- **The undo log copied each entry byte by byte**, which is what GCC 12 makes of `std::ranges::copy` from constant bytes.
- **A NAT session has the same slot in both of its tables**, so an extension skips the second index. With the two items before, a dense wave of extensions fell from about 200 to 175 ns per packet on a slow core.
- **Failed store forwarding.** A load that spans smaller stores waits for every earlier store, including those to cold lines. Returning a `std::optional`, passing a padded structure and composing an entry on the stack each did that.
  Removing them saved 7 to 9% of the functions' time per new flow. The 2.4% at the start of `Inbox::handle_datagram` was first taken for a miss on the datagram. It was such a load, and fell to about 1% with the receiving prefetch.
- **Answered ICMP flows** took the firewall's slow path with every packet. This was not timed.

## What failed

| Attempt | Effect |
|---|---|
| **One-miss lookups**: entries at the position that their hash selects, four to a pair of lines, at half load ([patch](alternatives/one-miss-lookups.patch)) | +0.7% and +2.9% |
| Non-temporal prefetches, to keep table lines out of the caches | 0.0% |
| 256 lookups per pass instead of 128 | +0.4% |
| Batches of 128 packets instead of 256, to fit the L1 cache | +1.2% |
| Two aggregates per `recvmmsg` instead of 16, to fit the L2 cache | +1.0% |
| Prefetching the next datagram's buffer when sending | -1.1%; not kept |
| Prefetching the next page in the record walk, or walking the records in the queue and not in their copy | 0.0%, and +0.7% |

One-miss lookups had been estimated at 25 ns per packet. The reads above bound the gain at 5 ns, because a one-line bucket of two entries overflows too often, and the second line is not free. Comparing four keys
and serving the overflow used that up. The prototype was a read-only copy of the tables, so it paid nothing for growth, but it shared the caches with the index between intervals.

## Results

Alternating runs, in M packets per second of the primary's core. `flow-setup` has three packets per flow.

| Saturated | c969974 | Before | After |
|---|---|---|---|
| `throughput`, offered 8M packets/s | 5.53, 5.37, 5.23 | 4.49, 3.48, 4.96 | 5.48, 5.56, 5.53 |
| The same, a later series | 5.63, 5.58, 5.43, 4.65 | | 6.79, 4.78, 5.10, 5.25 |
| `flow-setup`, offered 2.4M flows/s | 3.14, 3.22, 3.23 | 2.78, 3.44, 3.51, with overflows | 4.09, 5.42, 4.15 |

A firewall entry takes 55 to 60 bytes. At 2M flows/s a backup is busy for a third of the time; before, it was 40% busy at 1M.

## Why the lossless rate is far below saturation

| Trial of 30 s | p99 |
|---|---|
| `throughput` at 4.5M, 5M and 6M packets/s | 621 ms, 176 ms, and an overflow |
| `flow-setup` at 1.3M, 1.6M and 2M flows/s | 4.5 ms, 956 ms and 1,023 ms |

The lower rate can have the longer delay, because **the core's speed changes for seconds at a time**. One saturated run forwarded 3.6M to 4.3M packets/s for 12 s, and then 6.0M to 6.7M for 6 s.
The cipher kept 9 to 12% of the samples in every second, and the lookups 17 to 22%, so pure computation slowed as much as everything else. That fits
[a busy sibling hardware thread](lossless-rate.md), and not a wait in the protocol. In seconds when the core was fast enough, the worst delay was typically 2 to 20 ms, even at 6M packets/s.

A p99 of 5 ms tolerates 300 ms of backlog in 30 s, so a single second that is 1% too slow fails a trial. The lossless rate is thus the saturation rate of the slowest second.
Zinnia's own part of the variation is small. Writes take 3% of the time, and 7% in the second in which the NAT first extends the sessions that were opened together. A sweep now spreads over 7/8 of each second instead of 2/3 to 3/4, which was not timed.

## What remains

No part exceeds a quarter of the profile, and no remaining attempt gained 2%. Reaching 6M packets/s on a core that is shared needs a second thread for the cipher and the sockets,
which raises the rate of a vswitch but not the rate per core.
