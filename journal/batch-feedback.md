# Batches that follow the load

## Problem

`site-rings` had a median of 3.2 ms and a p99 of 5 to 8 ms at 1M packets/s, against targets of 0.5 and 2, and was lossless only up to 1.24M.
The four host threads were 90% busy at any rate from 1M on.

Timed figures are from idle 32-core Zen 3 virtual machines, a new one for each table. **Each cell is one run of 4 s, and the machines differ by up to a third,
so compare only within a table.** Delays are the median and the p99 in ms.

## Where a packet waited

A packet of a chain passes seven queues. The waits are computed from the intervals and the measured load of the threads, and were not traced.

| Queue | Mean wait, ms |
|---|---|
| The gateway read a seventh of its slices every 300 us | 1.05 |
| The firewall's turn: half a batch interval, and the batch up to its send | 0.35 |
| The backup, and the primary's next batch, for each of two vswitches | 2 x 0.6 |
| The NAT's turn was in the poll after the firewall's commit | 0.3 |
| Both gateways' batches | 0.35 |
| **Sum** | **3.25** |

The p99 had another cause. A trace of all gaps over 2.5 ms between two batches found 29 in 4 s. In the 14 longest, the thread had been runnable without a CPU for about 2 to 4 ms.
Other threads took under 1% of the eight CPUs, and moving the control threads elsewhere left 9 gaps. So it is mostly a packet thread that wakes from its sleep on the CPU of another, and waits for
the scheduler's tick of 4 ms (inferred). With spinning instead of sleeping, 3 gaps remained, and none was a wait for a CPU.

**Full-length runs had no wait of their own.** On one idle machine, 1M had 1.2 and 3.4 ms in a full run, and 1.4 and 4.5 in a short one. The earlier
comparison was between different machines, and between single runs near saturation. The old loop was not compared again.

## No constant suits both 1M and 2.4M

With ingress periods by the [square-root rule](ingress-periods.md), scaled to a fixed number of reads per second and gateway:

| Packets/s | Reads/s | Hosts' interval, us | Turns per poll | Delays | Hosts busy |
|---|---|---|---|---|---|
| 1M | 30,000 | 300 | 128 | 2.8, 6.3 | 87% |
| 1M | 30,000 | 0 | 128 | 1.9, 5.2 | 99% |
| 1M | 30,000 | 0 | 128, and a send for every batch of acknowledgements | 2.1, 6.3 | 99% |
| 1M | 30,000 | 0 | 32 | **1.5**, 10.7 | 100% |
| 1M | 30,000 | 100 | 128 | 1.8, **4.8** | 95% |
| 1M | 60,000 | 100 | 128 | 2.4, 6.3 | 99% |
| 2M | 30,000 | 300 | 128 | 5.0, 120 | 96% |
| 2M | 15,000 | 300 | 128 | 4.0, 26 | 91% |
| 2.4M | 15,000 | 300 | 512 | 4.0, 18 | 89% |

Reading more often makes the delay worse, because the records lengthen every batch of the hosts. Short polls lower the median, and cannot drain a backlog.

## Design

- **A poll's turns grow by half while it leaves turns waiting,** from 32 to 512, and shrink by a quarter otherwise.
- **A switch reports how long its batches take, in each datagram's header.** A thread that starts a batch as soon as it can is always busy, so its CPU load says nothing. Its batch
  time is the fixed cost of a batch over its spare capacity. It takes the high byte of `stall_us`, from feature level 5 on. Below that, a gateway uses only its own batch time.
- **A gateway's ingress periods are proportional to the longest batch time** of itself and its peers. With spare capacity `s`, a record cost `c` and a batch cost `f`, a host has
  `c * records + f / batch_time = s`. The delay is a multiple of `batch_time` plus a multiple of `1 / records`, and is least if both terms are in a fixed ratio. The best rows above, at
  1M and 2.4M, gave about the same constant.
- **A switch with 8 slices and 150,000 packets/s spins between its batches,** which start 100 us apart on a host and 150 us on a gateway. It takes a whole core, where a
  gateway took 60%. A preemption suspends the spinning for 50 ms, and `--poll-us 0` disables it.

The report changes no protocol state, so a move, split, failover, restart or restore only changes which peers a gateway hears. A report counts for 10 ms. One loaded switch lengthens the periods of all slices
on its gateways, up to 4.8 ms. A period for each slice from its own primary's report would avoid that, and was not built.

| `site-rings` at 1M, with the feedback | Delays | Gaps over 2.5 ms |
|---|---|---|
| Sleeping between batches | 2.6, 7.1 | 29 |
| That, with the control threads on other CPUs | 2.1, 6.2 | 9 |
| **Spinning** | 1.6, 5.5 | 3 |
| That, with the control threads on other CPUs | 1.6, 5.5 | 0 |
| That, with the control threads at nice 10 instead | 1.3, 4.3 | 2 |
| Spinning, control threads elsewhere, and the [optimized switch](optimized-switch.md) | 1.2, 3.3 | 0 |
| That, with periods of 60%, 16 turns per poll and a tick of 100 us | 1.7, 4.6 | 0 |

The three middle rows probably differ by the machine's drift: the batch times of their hosts were between 80 and 250 us. The gain of the growing polls was not measured alone.

A tick of 300 us, periods 1.7 times as long and up to 1,024 turns gave 2.2, 6.3 at 2.2M, and the chosen constants 2.1, 6.4 in a full run. [packet-path.md](packet-path.md) has the results.
