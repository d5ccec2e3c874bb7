# Many thinly loaded slices

## Problem

200 slices with a firewall and 500 packets/s each filled one primary's core, with a one-way p99 of 8 ms or more. One slice
reaches over 4M packets/s. The goals were a p99 under 1 ms at that load and well over 1M packets/s. **Both are missed.**
The cost per packet fell, and 250 packets/s per slice now has a p99 of 0.5 to 1.1 ms.

"Zen 3" is a 32-core virtual machine that ran nothing else. "Zen 5" is one that was shared with compilers; the same program
varied by a factor of two there.

## Causes

The primary spent 10 us per packet, 93% of it in user space, and no function had more than 8% (Zen 5). System calls were not the limit.

1. **Serial cache misses.** A visit reads about 300 cache lines through pointers, 4 MB over all slices. A dependent miss
   beyond the 1 MiB L2 cache took 130 to 300 ns. A chain of 192 lines took 18 us, and 1 us after prefetching them from a flat list.
2. **Instructions.** One packet is eight frames and up to four runs of the vswitch's task: 36,000 instructions. The timers' B-tree
   and senders with nothing to send were the largest avoidable parts.
3. **A standing queue in the tunnel socket.** A batch read 32 aggregates at most. Gateways sent 20,000 small datagrams per
   second each, so a primary with long batches fell behind until the 5 ms stall rule emptied the socket.
4. **The load report** stalled the packet thread for 1.1 ms each second.

## Changes

`node_benchmark` replays a primary's recorded input, without system calls or state writes. Times are in us per packet for 200
slices and 100,000 packets/s on Zen 5, from alternating runs. Compare within a row only.

| Change | Before | After |
|---|---|---|
| `TimerHeap`; idle senders, unchanged forwarding tables and the commit RTT are skipped | 8.8, 9.1, 7.7 | 6.6, 5.8, 5.8 |
| All changes | 15.8, 20.6, 14.1 | 10.3, 8.0, 4.5 |
| All changes, at 1M packets/s | 8.4, 15.4, 11.9 | 5.1, 6.1, 3.8 |
| All changes, instructions (Callgrind) | 35,900 | 27,900 |

The noise hid the separate gains of the others:

- `WorkingSet` prefetches a slice before its input. `InlineQueue` keeps short queues inside their owners, and an empty
  `ByteQueue` restarts at the first byte of a page.
- `FrameDispatcher` serves a backlog one slice at a time, from the prefetch to the tasks.
- An acknowledgement no longer runs the pipeline.
- A batch reads until it has 256 KiB. With long batches, a packet's median delay fell from about ten batches to 3.5.
- The load report reads 16 endpoints per millisecond.

A cluster on Zen 3, with the case `firewall-200-slices` of `benchmarks/functions.py` at three rates. Versions alternate. The host
withheld CPU time during the first two runs before and the first run after, so the third runs are the fairest pair.

| Packets/s per slice | Median before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| 250 | 7.3, 4.7, 0.38 | 0.43, 0.29, 0.31 | 16.5, 11.5, 2.1 | 1.1, 0.54, 0.61 |
| 500 | 6.7, 11.8, 3.4 | 4.8, 0.48, 1.5 | 12.6, 21.0, 11.0 | 12.3, 5.6, 8.7 |
| 5,000 | 38, 39, 14 | 26, 10, 17 | 56, 69, 107 | 65, 45, 86 |

No gain is shown at 5,000. One saturated slice forwarded 4.3, 6.3 and 6.0M packets/s after, and 5.4M in the only valid run before.
`isolation`, with half its moves on 12 cores of Zen 5, passed once with each version; its steady p99 was 26 ms before and 12 ms after.

## What failed

- **Prefetching alone** left the cluster's median at 0.4 to 5 ms. Cause 3 was found only when a packet's delay was compared
  with the length of a batch.
- **Prefetching 60 slices and then running their tasks.** They evict each other from the L2 cache.
- **Serving every waiting slice in each poll.** Acknowledgements then find their slice evicted: medians of 5.2 and 0.7 ms, and
  a p99 of 8.7 and 11 ms, against 0.5 and 1.7 ms, and 5.6 and 5.0 ms, with a quarter per poll.
- **Huge pages** made no difference to a prefetched visit: 0.98 against 1.0 us.

## Profile and roofline

The primary at 100,000 packets/s on Zen 5, behind a backlog, shortly before the last changes:

| Part | us per packet |
|---|---|
| Links, log, scheduler and dispatch; no function above 0.2 | 4.8 |
| Prefetching 330 lines, 1.5 times per packet | 1.4 |
| Kernel | 1.3 |
| Firewall, with two dependent misses in its table | 0.9 |
| AES-GCM for 6.6 frames | 0.85 |
| Copies, mostly into lines that are not cached | 0.75 |

With a key per slice, a packet that travels alone needs eight AES-GCM calls (1 us), one load of the slice (1 us) and the firewall's
misses (0.9 us). That roofline is about 3 us, or 330,000 visits per second, and the code is two to three times above it. At 500
packets/s per slice the primary therefore has no margin: a slow period of the virtual CPU starts a backlog, and a cycle over 200
slices takes 2 ms or more.

At 1M packets/s the gateways saturate too. One spent 84% of its time in the kernel (Zen 3, an early version), mostly copying and
freeing a socket buffer for each write of the generator. `do_syscall_64` was not among its 25 largest entries, so io_uring was not tried.

Not built:

- **Fewer frames.** Sending the log to the second backup every 20 ms, and holding link acknowledgements for the next packet in
  the other direction, would halve the frames and task runs. The first leaves released state on two machines for longer, and
  the second delays the repair of a loss and the detection of a failure.
- **A smaller working set.** A third of it is five key schedules and their replay windows, and acknowledgements do not need the tables.
- **Link-time optimization**, for the flat first row.
