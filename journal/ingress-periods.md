# An ingress period for each port

## Problem

Each read of a port becomes a log record at each vswitch of its slice, and a record costs a host about as much as ten packets. So a gateway must batch.
With 48 active slices it read each every 2.1 ms ([slice-visits.md](slice-visits.md#staggered-ingress)). The largest tenant of `site-rings` then waited as long as the
smallest, and sent bursts of 190 KB at 2.8M packets/s. A deferred socket was also reported by every `epoll_wait` until its turn.

## The rule

With a period `T` and a rate `r`, the frames of one read wait `r T² / 2` in all. For a given number of reads, the mean delay is least if that sum is equal for all
ports, so `T = sqrt(2 W / r)`. `W` is `IngressPolicy::delay_per_read`. Computed for the 120 Zipf tenants at 1M packets/s, with 136,000 visits per second:

| Policy | Periods, ms | Mean wait | Median wait |
|---|---|---|---|
| One period | 0.88 | 0.44 | 0.44 |
| Square root | 0.15 to 1.6 | 0.29 | About 0.19 |

- Periods are a tick times a power of two, aligned in Unix time with an offset by slice. Two gateways that measure different rates for one slice still read together.
- A period ends after 4.8 ms, or 64 KiB at the port's rate.
- A port whose period would hold at most one frame stays in the epoll set. A client that awaits each reply therefore does not wait for its own period.
- A polled socket leaves the epoll set, and a polled ring keeps its interrupt masked. The `Poller` lost its groups.
- VXLAN sockets and ports that are not polled keep the gateway's common period.

## Measurements

An idle 32-core Zen 3 virtual machine, `W` = 8 ms and a tick of 300 us. **Each is one run of 3 s**, on a commit that also has other changes of the hosts.

| Scenario | Median; p99, ms | Gateways, % busy | Hosts |
|---|---|---|---|
| `site-rings`, 1M | 2.6; 6.7 (before: 3.2; 5.2 to 7.6) | 42 to 47 | 76 to 81 |
| `site-rings`, 2M | 5.8; 2,617 | 57 to 61 | 93 to 100 |
| `site-rings`, 2.8M | Overloaded; 2.79M delivered | 64 to 73 | 99 to 100 |
| `site-sockets`, 1.41M | 3.6; 34 | 77 to 84 | 74 to 97 |
| `site-capacity`, twice | 3.6; 66 and 4.0; 294 | 91 to 98 | 63 to 88 |
| `thin-slices` | 3.2; 16.5 | 50 to 56 | 95 |

Gateways with rings have room at 2.8M. No fixed `W` serves all loads, since the hosts need fewer records as their packets grow, so it now [follows their load](batch-feedback.md). `site-capacity` has not been measured with that.

## What a ring costs

`PackedRings::write_records` took 18.6% of a gateway's time at 2M packets/s. The guess was a stall on lines that the client's core holds. It was `std::ranges::copy`, which GCC 12 compiles to a loop
over single bytes for a constant source. With `memmove`, all copies together take 14 to 19%, against 29% for both before.

## What a socket costs

**`site-capacity` misses its p99 of 10 ms, because its two gateways are full.** With one write for nearly each packet, `recv` took 68% of a gateway's time on a busy Zen 5:

| Share | Part |
|---|---|
| 27% | Freeing the client's socket buffers, of which 15% is their cgroup accounting and 8% the wake-up of the writer's queue |
| 18% | Copying them, with the kernel's check of each |
| 20% | The rest of the loop over the buffers, with its locks |
| 1% | Entering the kernel and finding the socket |

The cost is per write of the client, in cache lines that its core wrote last. io_uring would save at most the last row, as [an earlier measurement](ingress-moderation.md#what-the-kernel-costs) also found, so it was not built.
The rows above use [a generator](traffic-generator.md#writes-and-contention) that writes each socket at most every 250 us. A client that writes each packet separately costs more.

Not built: a second thread that only reads sockets. `site-capacity` leaves two cores idle, and such a thread could take about half of a gateway's time (estimated). It needs a join before each close,
replacement and restart in place, and gains nothing in `site-sockets`, where all cores are in use. Rings or further gateways give the same today.
