# The packet path on events

## Problem

At cf275972, eight cores carried the 120 tenants of `site-sockets.yaml` with a p99 of 18 ms even at 0.5M packets/s.
A prototype with the same replication and encryption carries 5.35M at a p99 of 2 ms on the machine below. The targets are a quarter of that
through sockets, and half through rings. This file has the measure, the loop and the sums. [turns-on-events.md](turns-on-events.md) has the primary's steps.

Timed figures are from an idle 32-core Zen 3 virtual machine, a new one for each group of runs. *Short* runs open their flows at 500,000 per second
and measure for 3 s. **Each is a single run, and the p99 of equal runs differs by a factor of 3 or more near saturation.**

## The present result

With [ingress periods](ingress-periods.md), [batches that follow the load](batch-feedback.md), the [optimized switch](optimized-switch.md), a closer [balance](primary-balance.md) and cheaper links, logs and tables.
One trial of the scenario's full length for each cell, all on one machine, with median and p99 in ms. Every packet was delivered in each. The generator has also changed: it writes a socket at most every 250 us.

| Packets/s | Rings | Sockets |
|---|---|---|
| 1M | 1.2, 3.4 | |
| 1.45M | | 1.5, 3.9 |
| 1.8M | | **1.7, 4.7**, the highest that was tried |
| 2.0M; 2.2M | 1.7, 5.6; 2.1, 6.4 | |
| 2.4M | **1.8, 6.3** | |
| 2.8M | 2.9, 107 | |

**Sockets meet their target. Rings miss all three: 2.4M against 2.8M, and 1.2 and 3.4 ms against 0.5 and 2.** There is little margin: a short run at 2.2M, under `perf`, had a p99 of 20 ms, and an earlier commit was overloaded at 2.4M on another machine.
At 2.8M the largest tenant had a backlog in the first two seconds, and the worst delay of each later second was 14 to 28 ms.

CPU time in us per packet, from the samples of that run at 2.2M, without spinning. The prototype's is of its hosts and gateways together, at 6.3M on a 2.8 GHz Xeon with AVX-512.

| Stage | Hosts | Gateways | Sum | Prototype |
|---|---|---|---|---|
| AES-GCM | 0.20 | 0.17 | 0.37 | 0.27 |
| Rings, and copies between queues | 0.18 | 0.19 | 0.37 | 0.22 |
| The kernel's copies | 0.14 | 0.11 | 0.25 | 0.20 |
| Functions, tables and prefetching | 0.37 | | 0.37 | 0.10 |
| Writing the log and applying it twice | 0.16 | | 0.16 | 0.03 |
| The rest of the kernel | 0.30 | 0.26 | 0.56 | 0.24 for both rows |
| Links, tunnels and dispatch | 0.38 | About 0.25 | 0.63 | |
| **Sum** | **1.73** | **About 1.0** | **2.7** | **1.06** |

The last two stages are mostly costs per batch and per record, which shrink with the load. What stands in the way:

- **Of 2.8M:** four host threads have 1.43 us per packet at that rate, and their first five stages take 1.05. The gateways' spare half cannot help them.
- **Of the median of 0.5 ms:** a packet waits for five batches of hosts and two of gateways, of 100 to 150 us each, and for its ingress period. Shorter periods add records, and made the delay worse.
  One commit for both vswitches of a chain would remove two of those batches.
- **Of the p99 of 2 ms:** the largest tenants have 2 ms, and the small ones 4, mostly their ingress period of 2.4 ms. Limiting periods to nine batch times gave 1.4, 3.6 against 1.4, 4.5 in one pair of short runs, which is within the drift. It was not kept.

Not built: encrypting from the output queue into the datagram. It would save one of the hosts' five copies, about 2% (estimated), and needs a cipher that gathers. Segmentation offload in both directions and huge pages were in use already.

## Searches and repeated runs

One search each with commit f60fb954, on an idle 32-core machine. A timeout of 200 s interrupted the seventh trial of both. The generator writes each socket at most every 250 us, which lightens `site-sockets` against earlier figures.

| Packets/s | Rings | Sockets |
|---|---|---|
| 200,000; 1M; 1.50M; 1.83M | Lossless | Lossless |
| 2.02M | **Lossless** | **Lossless** |
| 2.24M | Fails with a p99 of 11.3 ms | Fails with a p99 of 24.6 ms |

**The search did not confirm the 2.4M of rings above**, which was one trial on another machine. The virtual CPUs waited 1 s for their host during the search of rings, and 14 s during that of sockets.

Two scenarios that 0.3.0 overloaded, with a p99 of 6,040 and 7,785 ms, now lose nothing and have no such backlog, but miss their targets (MOV-420). Times are in ms.

| Scenario | Commit | Steady p99 | Target | Worst delay |
|---|---|---|---|---|
| `site-capacity` | 47d15c1b | 44.0, 5.9, 11.8 | 10 | 322, 86, 94 |
| `thin-slices` | 47d15c1b | 18.9 | 5 | 29 |
| `thin-slices` | f60fb954 | 31.5, with a median of 3.9 | 5 | 74 |

The sections below describe the first two periods of this work.

## The measure

`tests/benchmark/count_instructions.py` replays one node's input under Callgrind. Cells are instructions / data misses per packet.

| Case | Start | Dispatch and turns | Links, logs and attachments on events | Now | The plan's aim after the second period |
|---|---|---|---|---|---|
| `thin_primary` | 7,776 / 103 | 6,899 / 108 | 5,211 / 93 | 4,592 / 89 | **4,300 / 60, missed** |
| `thin_learner` | 8,567 / 120 | | | 4,898 / 98 | 4,700 |
| `thin_loss` | 9,224 / 126 | | | 4,848 / 93 | 5,100 |
| `thin_steering` | 12,075 / 193 | | | 5,706 / 121 | 6,000 |
| `thin_chain` | | | 13,446 / 234 | 10,973 / 225 | |
| `lone_primary` | 23,713 / 147 | | | 14,387 / 117 | 12,500 |
| `thin_backup` | 969 / 2 | | | 517 / 2 | 600 |
| `thin_gateway` | 2,304 / 20 | | 1,427 / 18 | 1,242 / 16 | 1,700 |
| `lone_gateway` | 5,740 / 8 | | | 3,289 / 3 | |
| `busy_primary` | 700 / 0 | | | 656 / 0 | 650 |

The starting counts are within 0.4% of the rounded ones from an Intel machine. Valgrind presents one virtual CPU on every machine with AVX2.
A CPU without it selects other code, and was not tried. Callgrind ignores prefetches, so it counts their instructions and none of their benefit.

| Change to the loop | `thin_primary` before | After |
|---|---|---|
| Work items with holds, and timers that are postponed in a field | 7,776 | 7,773 |
| Dispatch on arrival, without `SectionQueue` | 7,773 / 105 | 6,959 / 112 |
| Inlined lookups, and tables for the link header | | About 100 fewer, summed from the profile |

## Real processes after the second period

Trials of the scenarios' full length, with median and p99 in ms. A *lossless* trial has a p99 under 10 ms. **Both targets, 1.34M and 2.68M, are missed.**

| Packets/s | cf275972, sockets, once | Now, sockets, three times | Now, rings, twice |
|---|---|---|---|
| 0.5M | 11, 18 | | |
| 0.7M | 19, 35 | | |
| 0.9M | 16, 520 | Lossless | Lossless |
| 1.22M | | p99 58, 11, 13 | Lossless |
| 1.64M | | p99 1,711, 1,476, 264 | p99 12, 369 |

Short runs on other machines gave lower delays than those, so they compare only with each other:

| State | Sockets, 1M | Sockets, 1.3M or 1.4M | Rings, 1M | Rings, 1.8M |
|---|---|---|---|---|
| cf275972 (2 s of warm-up) | 8.9, 34 | 1.4M: 14, 889 | | |
| Dispatch on arrival (the same) | 8.7, 111 | 1.4M: 6.7, 48 | | |
| And turns on events, and slack in deadlines | 4.7, 11.5 | 1.4M: 4.5, 30 | | |
| And links, logs and attachments on events, and chains on one switch | | 1.3M: 4.3, 8.9 | 3.4, 6.0 | 3.5, 18 |

## Decisions

- **Work items are members of their owners**, instead of indexes with a generation. A destructor removes the queue entry and the timer, so no stale
  identifier exists, and running an item needs no lookup.
- **A message still passes its slice, vswitch, replica, term and primary.** A table from the header to the link would skip about 100 instructions, but
  the primary's state has to be touched anyway, to enqueue its turn.
- **A poll's turns are limited by their cost**, since a core has no clock.
- **Staggered ingress stays**, against the plan. Without it and with one interval per read, the sites did not change (sockets at 1.3M: 4.6 and 8.9 ms;
  rings at 1M: 3.5 and 7.1), and `thin-slices` went from a p99 of 336 ms to 6.4 s.
- **The batch intervals do not set the median.** Rings at 1M had 3.4 ms with them, 3.4 with 100 us at gateways and none at hosts, and 2.9 with none
  and 32 turns per poll, where the p99 was 39. A host that does not wait fills its core with smaller records, and a packet waits for several rounds over its slices.

## What failed

| Attempt | Result |
|---|---|
| Pages 2,112 bytes apart, so that their starts use different cache sets | Misses 112.6 to 113.1, and 2,583 to 2,635 ns in the replay. Reverted. |
| Sending after each turn; prefetching a slice on arrival; 256 cached input pages | 2,729, 2,601 and 2,523 ns against 2,635, with 11 replays at once and ranges of 12% |
| No prefetch of the slice's common list | 2,621 ns. The list has been deleted since. |
| Unsorted buckets of 524 us for timers, so that stopped ones never enter the heap | 4,622 to 4,607 instructions, and 11,008 to 10,978 in `thin_chain`. Reverted. |
| Four times the quantum | No effect above the noise. At 1.8M through sockets, the largest tenant still had a p99 above 1 s. |
| 32 or 512 turns per poll instead of 128 | The hosts' kernel share was 27% or 15% instead of 18%. Neither was clearly better. |
| The lab's search of cf275972 | It gave each Zipf tenant the whole rate, so its first trial always failed. |

## Where the time went

Hosts with rings at 1.8M packets/s, in one overloaded run:

| Share | Part |
|---|---|
| 20% | Kernel, of which 6% are copies of datagrams |
| 11% | Copies into the input queue, the output queue and the datagram |
| 8% | AES-GCM |
| 5% | Waiting for table entries |
| 4% | Loading and prefetching input and state |
| 52% | Functions, logs, links and dispatch. Only applying the log exceeds 2%. |

Gateways with sockets spend 67% of their time in the kernel, mostly on the generator's socket buffers. With rings they are 60% busy, so
**the four host threads set the limit**. Placement does not know the tenants' rates, and the largest tenant alone is 19% of the load, on one host.
In the overloaded runs, one of the three largest tenants had the tail.

What stands in the way of 2.8M is the cost per record, spread over dozens of functions and their cache misses, and that imbalance. The median of 0.5 ms
needs hosts that are not saturated by single-packet records, which is about a fifth of today's cost per record (estimated).
