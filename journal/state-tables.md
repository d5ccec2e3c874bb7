# State tables: stable slots and linear hashing

## Problem

A table holds up to 10 million flows on the packet thread. It must be copied while it changes, be
usable on a follower the moment that it is promoted, cost at most 96 bytes per firewall entry, and
never stall the thread for more than about 50 us. An unused table must cost nothing, because one
machine runs 2,000 switches.

## Design

- **Entries stay in their slots**, on 64 KiB pages. Change sets and snapshot chunks are the same
  format, pairs of slot and entry, so one routine applies both. The slot number adds 4 bytes to each
  32-byte entry of a snapshot; a bitmap would save that 11% at the price of a second format.
- **The allocator has no state of its own.** The next slot is the lowest unoccupied one, which any
  follower can compute.
- **The index is local and maps hashes to slots.** A 64-byte bucket holds 7 pairs of a 32-bit hash
  and a slot, and the index splits one bucket per 3 insertions (linear hashing). A split reads no
  entry, and a bucket is initialized when it is created, so nothing is rehashed or zeroed in bulk.
  Replicas insert and erase by (hash, slot), never by key, so a learner can hold a key in two slots.
- **Expiry is a sweep that skips.** Each group of 64 slots, each page and each table keeps a lower
  bound on its deadlines. A sweep starts at most once a second, and each step deletes at most 255
  entries. Lookups compare the deadline themselves, so a late sweep never revives a flow.
- **Deadlines are coarse.** The firewall rewrites one only when it has fallen below the timeout, and
  then adds 1/32 of the timeout. With a 300 s timeout that keeps expiry under 310 s.

Rejected on paper, not measured: a doubling table (both generations in memory, and a second probe
during migration); extendible hashing (one split moves a page of about 6,000 pairs); a timer wheel
(8 more bytes per entry, and list updates on every follower).

## Measurements

`build/tests/function_benchmark`, one core of a 2.6 GHz AMD EPYC virtual machine, prefaulted memory
with `MADV_HUGEPAGE`. The 32 cores were shared with builds (load average 19 to 58), so the ranges are
wide. They cover two to four runs. Primary figures include parsing and writing the change set.

| Operation | Time per item | Median call |
|---|---|---|
| Independent cache miss (the roofline; a lookup needs two) | 5.5 to 7.7 ns | |
| Lookup, 4.5M entries | 16 to 22 ns of CPU | |
| Lookup, 10M entries | 18 to 23 ns of CPU | |
| Firewall, known IPv4 flow, uniform over 4.5M | 32 to 49 ns | 8 to 12 us per 256 |
| Firewall, new IPv4 flow, up to 4.5M | 92 to 140 ns | 21 to 36 us per 256 |
| The same with 1,000 rules, of which the last matches | 166 to 244 ns | 42 to 44 us per 256 |
| Follower, new flow | 37 to 69 ns | 9 to 18 us per 256 |
| Meter, known flow | 72 to 139 ns | 23 to 28 us per 256 |
| Snapshot read | 5 to 8 ns | 3 us per 16 KiB |
| Snapshot apply | 35 to 68 ns | 16 to 25 us per 16 KiB, 32 to 62 us per 32 KiB |
| Expiry at 150,000 flows/s in 4.8M | 45 to 73 ns (about 1% of a core) | 8 to 14 us |
| Freeing a table | | 1 us, at most 8 us |

A copy of 4.5M entries costs 0.02 to 0.04 s at the source and 0.16 to 0.31 s at the learner. Memory per
entry, index included, is 54.5 bytes for an IPv4 firewall flow, 78.5 for IPv6 and 62.5 for an IPv4 meter
flow.

## Making lookups fast

The first version prefetched buckets, then searched them and prefetched entries, then searched again.

| Version | 4.5M entries | 10,000 entries |
|---|---|---|
| No prefetching | 487 ns | |
| Prefetching as described | 49 to 72 ns | 35 to 51 ns |
| Prefetch hint for the L2 cache | 58 to 63 ns | |
| Bucket match reduced in registers, not through the stack | 71 to 73 ns | 49 ns |
| That, and no stack traffic in the hash | 52 to 71 ns | 47 to 49 ns |
| Short passes, and the search result kept as a `Probe` (chosen) | 21 to 23 ns | 12 to 14 ns |

The first guess was TLB and cache misses. It was wrong: a table that fits in the L2 cache was nearly as
slow. The second guess, store forwarding in GCC's spills, was wrong too. The profile was spread evenly
along the chain from hash to bucket to match to slot to entry, which suggests that successive lookups
did not overlap. Cutting the chain into one loop per link, and not repeating it, gave a factor of 2.4
to 3 in alternating runs, and took the firewall from 83 to 48 ns per packet. The two parts of that
change were not measured separately.

## Checks on the tests

Four deliberate faults were put into the table. The tests caught three: ignoring the learner's touched
bits, keeping the index entry when a slot changes its key, and trusting a probe after a deletion. They
missed a follower that does not record deadlines, and now have a case that catches it.

## Open

- The 50 us bound is not shown for the worst call. In the quieter runs the worst batch took 65 to
  980 us, and under heavier load milliseconds; preemption was not separated from our own stalls. The
  page directory is a `std::vector`, whose last doubling at 10M entries copies 96 KiB.
- Insertion and applying changes still run as one long chain per entry, at 5 times the roofline or more.
- The index keeps its peak size until the table is dropped. Entry pages are freed when they empty.
