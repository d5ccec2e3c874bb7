# Draining a backlog after an outage

## Problem

In the [audit](audit.md), 120,000 packets of 290 bytes queue in each direction during a partition of 250 s. They then cross a gateway and four
replicated vswitches, and a later packet may wait 2 s. The backlog ended 1.53, 2.10 and 2.32 s after the heal. It is 56,000 datagrams, or 78 MB, on
each hop.

Links and logs had an unpaced window that lost a quarter at each loss and grew by 64 KiB per round trip. Three setups showed its defects:

- **Simulation:** the four vswitches in virtual time. Each node has a queue in each direction that passes a fixed number of datagrams per second.
- **Emulation:** real processes in network namespaces, joined by TUN devices with the same model.
- **Machines:** the audit's virtual machines, whose tunnel has a queue of 2,000 datagrams.

The round trips were 2 to 30 ms. Only the cut was shorter than the audit's: the backlog was offered within about a second.

| Defect | Evidence | Change |
|---|---|---|
| An acknowledgement listed only the lowest 32 ranges, so an overflow was repaired at 32 gaps per round trip. | On the machines, a link with a window of 2 MiB advanced by 0.4 MiB in 120 ms. | It lists the new and the recently changed ranges. The format is the same. |
| Random loss counted as congestion. | At 0.1% loss the window fell to 0.6 MiB within 0.4 s. | Only a round with over 3% loss reduces it. Less loss lowers the target delay. |
| Only loss limited the window. | A deep queue reached 115 ms. | The window follows the delivery rate times the base RTT and 8 ms. |
| Bursts of a whole window. | 2,000 datagrams dropped at the gateway's interface in one drain. | Pacing, and 1 MiB after an outage unless the path has carried more. |
| Probes backed off to 100 ms. | The first packet took 61 to 134 ms. | 20 ms while more than a window waits. It now takes 61 to 86 ms. |

They were changed together, so their separate gains are unknown.

## Results

Times are from the heal to the last packet of both directions.

| Simulation: datagrams/s, queue, loss | Before, 6 runs | After, 4 runs | Busiest queue's sending time, after |
|---|---|---|---|
| 200,000, 2,000, none | 0.55 to 0.65 s | 0.60 to 0.65 s | 0.35 s |
| 200,000, 2,000, 0.1% | 1.32 to 1.41 s | 0.68 to 0.70 s | 0.34 s |
| 80,000, 2,000, none | 1.15 to 1.27 s | 1.12 to 1.24 s | 0.92 s |
| 80,000, 2,000, 0.1% | 1.64 to 1.80 s | 1.24 to 1.42 s | 0.92 s |
| 80,000, 2,000, 1% | 2.44 to 2.80 s | 1.31 to 1.39 s | 0.92 s |
| 80,000, 300, 0.1% | 1.88 to 2.10 s | 1.29 to 1.46 s | 0.93 s |
| 45,000, 2,000, 0.1% | 2.20 to 2.56 s | 2.18 to 2.25 s | 1.80 s |
| 45,000, 20,000, none | 1.87 to 2.16 s, with up to 115 ms of queue | 2.22 to 2.32 s, with up to 30 ms | 1.83 s |

The last row is the price of a short queue. The 0.3 s above the sending time are about 0.07 s until the first packet, 0.1 to 0.15 s in which the windows grow, and
a tail in which one direction has finished.

| Real processes | Before | After |
|---|---|---|
| Emulation, 80,000 datagrams/s, 0.1% loss | 1.48, 1.80, 2.00 s | 1.27, 1.18, 1.22 s |
| The same with 1% loss | 2.59, 2.83, 2.91 s | 1.30, 1.34, 1.32 s |
| Emulation, 45,000 datagrams/s, 0.1% loss | 2.21, 2.38, 2.25 s | 2.05, 2.11, 2.03 s |
| Idle machines, four hosts; not the same machines before and after | 1.06, 1.32, 0.91 s | 0.83 to 1.27 s in 10 runs, median 0.97 |
| Machines under the audit's load, four hosts | | 1.28, 1.62, 1.39 s |
| The same, with four links of the chain through one host | | 1.47 to 2.16 s in 7 runs |
| That placement with `--mtu 1500` | | 1.58 to 2.36 s in 8 runs |
| That placement with backups in other sites | | 1.92, 2.28 s |
| Plain TCP, relayed over the same four hops | 1.74 to 2.06 s in 6 runs | |

The machines lose almost no datagrams at random, and show no clear gain.

**The limit of 2 s has no margin with four links through one host, for plain TCP too.** That is 156 MB in each direction, and the host's tunnel passes 75 to
90 MB/s. One audit met that placement and failed with 3.2 s. A seal took 0.4 s of it. For another 1.6 s the chain ran at half of that rate, while a
vswitch's backups were being replaced across the WAN. The cause is not established. Backups at that distance cost nothing in simulation, and about 0.4 s on the machines.
One trace there showed windows of 0.2 to 0.6 MiB at 5 to 10 ms above the base RTT, so the target delay may be too close to a loaded host's jitter.

On loopback, `throughput` at 4 million packets/s had a p99 of 21, 235 and 71 ms before, and 3, 7 and 17 ms after. That rate was near saturation.

## What failed

- **Discounting the longest gap between acknowledgements** was meant to tell a stalled host from a queue. Senders that share a queue take turns, so each saw
  gaps, and the RTT rose by 40 ms. The window now gets an allowance for the most bytes that were acknowledged at one instant.
- **Resuming with 512 KiB** cost 0.02 to 0.1 s. Faster growth, a larger additive increase and gentler reductions changed the simulation by under 5%.
- **A larger target delay.** On the machines, 20 ms was 3 to 6% faster in each of three placements, within the noise. In simulation, 12 ms gained 0 to 10% and
  multiplied the drops at a queue of 10 ms by five, and 16 ms let a deep queue exceed the failure timeout. With tunnels frozen for 45% of the time, reducing
  only after 60 ms of delay gained up to 16%.
- **Not counting a receiver's unread bytes against the window, and not holding input for a late commit,** gained nothing in simulation.
- **A scheduler quantum that grows with the poll interval.** The guess was that a slice gets only 600 packets per poll of a loaded host. On the machines, this
  and its combinations with the last two items took 1.70 to 2.26 s in 15 runs, against 1.47 to 2.16 s in 3 without them. The traces showed a saturated tunnel in each.
- **Unlimited slow start,** in the former controller, overflowed a queue of 10,000 datagrams by 12,011 and gained nothing.
- **Letting the primary's input wait for twice the smoothed commit RTT,** in place of twice the least. With three busy loops on each backup's CPU at
  600,000 packets/s, the one-way p99 was 15.5, 13.1 and 12.6 ms without it and 18.4, 12.3 and 13.4 ms with it.

## Limits

- A sender starts with 2 MiB, so that a move adds no delay. Its first burst can overflow a short queue.
- Traffic that yields only to loss first drives the window to its minimum. The sender then accepts that delay as the base RTT. This is tested in a model,
  and not against TCP.
- A host that keeps up with single datagrams sends a log record to each backup and an acknowledgement for each of them. At 45,000 datagrams/s the busiest
  node handled 45% more datagrams than the backlog has.
