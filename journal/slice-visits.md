# Fewer and cheaper visits to a slice

## Problem

After [slice-rounds.md](slice-rounds.md), `thin-slices` had a p99 of 369 ms against a target of 5, and `peak-drain` 70,000 packets per CPU second
against 150,000. **Both are still missed.** Shortened runs now give a p99 of about 10 ms, with the primary saturated, and 84,000 to 97,000.

"Zen 3" is a 32-core virtual machine that ran nothing else. "Zen 5" is one whose other cores compiled; the same program
varied by a factor of 1.6 there. Scenarios ran for 3 or 4 s after a warm-up of 1 or 2 s, and `peak-drain` without its events.

## Causes

**Memory decided, not instructions.** `node_benchmark` had uniform slices and 64-byte frames, and showed 0.7 us per packet. With the scenario's skew and
sizes it showed 1.8. A dependent load on Zen 5 took, in ns:

| Lines | In huge pages | In 4 KiB pages |
|---|---|---|
| 600, staggered | 5 | 5 |
| 600, each at the start of a 64 KiB page | 22 | 26 |
| 8,000, each in another 4 KiB | 27 | 52 |
| 4 MiB, contiguous | 157 | 163 |

The shared L3 cache was useless. A round over 200 slices moves several MB, so with 512 KiB of L2 Callgrind counted 109 misses per packet: nearly every line of a
slice once for its input and once for its commit, and each byte at each copy.

## Roofline

The primary of `thin-slices` on Zen 3 after the changes below, at 1.25 us per packet:

| Part | Share | Needed by any design |
|---|---|---|
| Kernel. On Zen 5 its share was the same with 12,000 and 23,000 sends per second. | 25% | 25% |
| AES-GCM over 0.7 datagrams per packet | 13% | 13% |
| Firewall, mostly waiting for a bucket and then an entry | 12% | 12% |
| Four copies, of which retention and the datagram need two | 8% | 4% |
| Prefetching state and bytes | 7% | |
| Links, log and dispatch; no function above 1.4% | 35% | |

That is a roofline of 0.68 us, and **the profile is 1.85 times it**. Of about 24,000 instructions outside the cipher for one slice's round of 4.4 packets,
the firewall had 2,800, the rest of the batch 3,900, sending 4,700, received messages 5,000, prefetching 2,100, and tunnel and dispatch the remainder.

## Changes

| Change | Its own gain |
|---|---|
| A link header without varints, no lookup of an unchanged location, flat maps, a simpler `InlineQueue` | One pair of replays: 4.8 to 2.8 us for lone packets and 2.0 to 1.6 for `thin-slices`, which includes noise |
| A software pipeline over the waiting slices, also for log messages, with lists of only the hot members | See below |
| Lazy acknowledgements ride with reverse data; the records of 8 ms share one pin | Not timed alone. 0.3% of the primary's visits are now for an acknowledgement alone. |
| One sequential buffer for waiting sections; `PageCache`; prefetches of the queues' ends; released packets leave before new input is served | Not timed alone |
| The heap on huge pages | Replay: 1.58, 1.39, 1.18 to 1.10, 1.31, 0.93 us, and later 1.75, 1.85, 1.37 to 1.13, 1.61, 1.16. On Zen 3, one pair each: `peak-drain` 91,000 to 97,000, and nothing for `thin-slices` (a p99 of 7.2 ms without, 9.7 with). |
| Staggered ingress | See below |

The variants of prefetching alternated every 3 ms within one replay. Two replays on Zen 5, in us per visit:

| Prefetch of the slice and its messages | Input | Commit |
|---|---|---|
| None | 5.75, 4.01 | 2.69, 1.81 |
| Just before the visit | 4.10, 3.12 | 1.85, 1.36 |
| **One visit ahead, and its list two** | 3.77, 2.80 | 1.71, 1.29 |
| The same, in two parts around the messages | 4.05, 3.07 | 1.82, 1.36 |
| The same, with four commits before their tasks | 3.87, 2.92 | 1.70, 1.28 |

All changes together, with those of the [tables](state-tables.md) meanwhile. Three replays each on Zen 5, in us per packet of the whole fabric, without huge pages:

| Case | Before | After | Instructions before | After |
|---|---|---|---|---|
| `lone_primary` | 5.3, 4.8, 5.3 | 3.2, 3.8, 4.9 | 21,800 | 20,900 |
| `thin_primary` | 1.75, 1.87, 2.32 | 1.28, 1.76, 1.64 | 8,960 | 8,180 |
| `thin_backup` | 0.20, 0.18, 0.21 | 0.17, 0.22, 0.22 | 1,030 | 1,040 |
| `thin_gateway` | 0.33, 0.43, 0.47 | 0.36, 0.43, 0.37 | 2,890 | 2,680 |
| `bulk_primary` | 0.81, 0.78, 1.19 | 0.77, 1.18, 1.05 | 13,260 | 12,910 |

Only the primary of many slices gained. One pinned tenant at 600,000 packets/s with four bystanders had a median of 120, 143, 139 us before and 129, 126, 139 after.
A third of `peak-drain` on Zen 5 went from 73,000 and 74,000 to 91,000 and 88,000, which includes [ingress moderation](ingress-moderation.md). Its p99 was 10.5 and 11.3 ms before and
8.0 and 8.7 after, so the short run's p99 of 9 ms on Zen 3 is no evidence of a regression from the full run's 5.9. In a trace, each of the 14 gaps over 2 ms in a packet thread had another thread on its CPU.

## Staggered ingress

Gateways that all read every 1.2 ms give the primary one burst, which exceeds its cache, and up to 170,000 visits per second. A longer period would
add the whole burst's service time to the delay. With 48 or more active slices, a gateway therefore reads a seventh of them every 300 us. The slice's ID
decides which, so both directions arrive together. `thin-slices` on Zen 3, in three alternating rounds:

| Variant | Median, ms | p99, ms |
|---|---|---|
| All slices every 1.2 ms | 6.6, 5.0, 13.9 | 23.6, 12.1, 34.6 |
| Staggered | 4.8, 4.6, 7.5 | 9.7, 13.4, 14.7 |
| **Staggered, with 6 generator threads instead of 2** | 3.3, 3.7, 16.5 | 8.9, 10.7, 654 |
| The same with five groups, once | 3.8 | 9.4 |

The machine was slower in the third round, and the primary has no margin. Staggering costs 10 to 15% more CPU time over all switches, because gateways and backups run more
batches. The generator's change is one of the instrument: each thread served 200 sockets in turn, and that time counted as delay.

`peak-drain`'s gateways have 40 slices and are not staggered. Two groups with a period of 2.4 ms gave 110,000 against 97,000 there, for 0.4 ms more delay, in one pair.

## What failed

- **Handing pages from the input queue to the output queue** ([patch](alternatives/page-handover.patch)). 1,514-byte frames on Zen 3 reached 476,000, 552,000 and 439,000 per CPU second of the
  primary with it, and 555,000, 462,000 and 477,000 (5.6 to 6.7 Gbit/s) without. The copy that it removes reads cached bytes, and the write to an uncached page only moves to the copy before.
- **Link-time optimization** of links, log and node saved about 4% of the instructions. With the functions included, GCC 12 did not link.
- **`std::ranges::copy`** from constant bytes is a loop over single bytes in GCC 12. It made the first version of the waiting buffer 10% of the profile.
- **Reading 512 events per pass of the generator** instead of 64 changed nothing measurable.

## Not built

| Design | Estimated gain | Why not |
|---|---|---|
| One flat structure and a second, special path for the steady state of links and log | About 15% of the primary | It would repeat the rules that P1 depends on. It is the only candidate that could bring the profile near 1.5 times the roofline. |
| One log stream and acknowledgement per pair of switches | At most 3,300 of the 24,000 instructions | The commit's visit remains, because it sends the packets. One tenant's lost datagram would delay the others. |
| Backups that apply in batches | Under 0.1 us of about 6 per packet over all switches | |
| No timer per slice | 0.3% of the primary | |
| Looking up the next slice's flows during this slice's visit | Up to 7% | Each packet would be parsed and hashed twice. |
