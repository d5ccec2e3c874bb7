# Congestion control per path

## Problem

Each stream had its own window. Twenty copies over 150 Mbit/s added 210 to 315 ms, because each had a least window of
32 KiB on a link that holds 112 kB. A jitter of 1 ms exceeded the fixed delay threshold, so a copy took 7 s instead of 1.
Every restarted stream began at 2 MiB again.

## Decision

A path has one window for logs and packets, and one for snapshots. The datagrams' acknowledgements drive both, and
streams only repair their own losses.

For copies between different switch pairs over one link:

| Option | Drawback |
|---|---|
| The controller grants a rate per pair of sites | It must be told each link's capacity and the tenants' present share of it. Not built. |
| One copy at a time per pair of sites | Each copy has idle round trips at both ends, and cannot fill a fast link. Not built. |
| Small windows whose delay threshold falls with the square root of the window | A slower start. Chosen. |

The last is the flow scaling of Swift. It also suits jitter: the minimum of few samples is further from the base RTT than
that of many. Four times the mean *decrease* between samples is added, which a growing queue does not raise.

## Results

In virtual time (`tests/link/shared_path_test.cc`), 20 copies of 1.85 MB over 150 Mbit/s and 6 ms. The link needs 2.2 s.
Each cell is the duration in s and a tenant's worst queueing delay in ms.

| Growth per round trip | 1 pair | 5 pairs | 20 pairs |
|---|---|---|---|
| 25%; capacity probes from 64 KiB | 2.60, 5.8 | 2.44, 2.6 | 2.36, 3.9 |
| 50%, with probes from the start | 2.57, 5.4 | 2.41, 5.0 | 2.37, 6.4 |
| 40%, and the probe counts retransmissions | 2.57, 1.5 | 2.42, 3.4 | 2.36, 7.0 |
| Chosen: also 25% below 16 KiB, and the delay is updated at each sample | under 2.7, under 6 | the same | the same |

With the third rule, 18.5 MB over 20 ms took 0.64 s without jitter, 0.69 s with 1 ms and 0.76 s with 2 ms. A second copy
of 5 MB on the same path took 0.11 s, and the first 0.46 s. The smaller initial window costs a lone copy up to 10 round trips.

Real processes ran only at a load average of 80 to 140 on 32 cores, where the control windows alone reached 15 to 45 ms.
**These single runs cannot show that the targets are met.**

| Scenario | c969974 | After | Target |
|---|---|---|---|
| `wan-drain`, worst excess delay | 297 ms | 84 ms | 12 ms |
| `wan-drain`, safe to stop | 2.81 s | 3.55 s | 3.5 s |
| `wan-copy-jitter`, duration | 7.89 s | 1.86, 3.71, 3.91, 4.70 and 4.74 s | 1.5 s |
| `move-with-backlog`, worst delay | | 1,061 ms | 1,300 ms |

They ran without the larger window of a [saturated host](copying-on-a-saturated-host.md). With it from 1 ms of scheduling
delay, `wan-copy-jitter` took 2.55 and 3.34 s, but `wan-drain` added 410 ms. A long path now gets it only from 8 ms.

## What failed

- **Counting overtaken datagrams as delivered.** The first acknowledgement after an outage then grew the window, and
  the queue reached 74 ms instead of under 30.
- **A least window of 128 KiB.** On 30 Mbit/s with a 20 ms queue it lost bytes in every second round. A backlog's worst
  delay in the simulator was 2.48 s, 1.84 s with a least window of 32 KiB, and about 1.3 s once heavy loss cut the window to
  the delivery rate at once.
- **The path's minimum RTT as the base.** After a route became longer, the window fell to its minimum first: a drain took
  2.2 s instead of under 1.6. Rounds with little traffic now set the base.
- **Stalls as jitter.** The acknowledgements that queue during one stall look like many decreases. The p99 was 5.1 ms
  instead of under 2, until only one per poll counted.
- **Ending fast growth only after a wholly late round** was meant to ignore stalls. `wan-copy-jitter` took 13.4, 3.2 and 4.6 s, so it was dropped.
- **A smaller initial window for packets.** With 24 moves under a backlog, the worst delay was 1.79, 1.90, 1.96 and 2.04 s for
  256 KiB, 512 KiB, 1 MiB and 2 MiB. But 100,000 IMIX packets/s need about 1.4 MB right after a move over 20 ms, so it stays
  at 2 MiB, and a path's first backlog still overflows a narrow link once.
