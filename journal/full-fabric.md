# The full fabric on separate machines

## Question

Do delay, false suspicions and the consolidation's time stay flat as hosts and traffic grow together? One machine cannot
answer that: 2,000 switches saturate its 32 cores at 0.1M packets/s. `scenarios/full-fabric.yaml` therefore ran at an eighth of its size, and
then at the full size with a similar load per host.

**At 10.5M packets/s, the typical delay and the consolidation's time stay flat. The worst delay does not, and false failovers per vswitch are two to three times as frequent.**
No consolidation ran at 40M packets/s: these hosts carry that rate for most tenants, but the busiest ones queue for seconds from 20M on.

## Setup

The hosts were virtual machines with 4 AMD EPYC cores and 16 GiB, in three regions: the core, and edges at round trips of 10 and 40 ms. The MTU was 1,500 and
all settings were the defaults. A host's traffic passes through a tunnel process on its own cores. Speeds vary between hosts and runs, and no host was selected. Each run was made once.

| | Eighth | Full |
|---|---|---|
| Product's commit | e26e71a0 | dfc8cbfa |
| Hosts: core, near, far; controllers | 7, 5, 5; 3 of 2 cores | 44, 38, 38; 3 |
| Switches, sites, tenants, vswitches and shards | 267, 9, 50, 72 | 2,028, 64, 400, 544 |
| Hosts that lost a whole core or more to other virtual machines, in 10 s | 2 to 8 | 2 to 4 |
| `iperf3`, 1,400-byte datagrams/s, all hosts at once: least, median | 75,000, 97,000 | 44,000, 120,000 |
| Until every switch was connected; `apply --wait`, s | 3.5; 1.7 | 8.1; 12.6 |

The eighth has one core site with 6, 5 and 2 machines of the three kinds, 2 metro and 6 edge sites, `large3`, `short-flows`, and 16 tenants of each group with 16/132 of its traffic.

The scenario makes three choices:

- **Zipf's exponent is about 0.6** among tenants, as in `nightly`, and 1 among a tenant's flows. With 1, the largest tenant would have 6M packets/s, which is 1.6 Gbit/s each way at its generator's host.
- **An attachment's two lanes share a machine**, and its generator uses Unix sockets. Over TCP, the generator's host would carry as many bytes, and the other lane's host more. The runs therefore say nothing about the loss of a lane.
- **Chains have one or two vswitches**, since each further one crosses the network again.

## The rate reached

The rate rose every 10 s, without any event. `short-flows` had 18,750 new flows/s. Delays are one-way, in ms, and the p99 is of each 5 s.

| Share of the rate | Eighth: p50 | p99 | Tenants with over 1 s of excess | Full: packets/s | p50 | p99 | Tenants with over 1 s | Mbit/s sent: median host, busiest |
|---|---|---|---|---|---|---|---|---|
| 1/8 | 31 | 107, 80 | 0 | 5.0M | 30 | 394, 115 | 4 | 120, 229 |
| 1/4 | 31 | 82, 88 | 0 | 9.9M | 31 | 120, 344 | 3 | 171, 354 |
| 3/8 | 32 | 172, 294 | 0 | 14.8M | 33 | 688, 394 | 4 | 220, 489 |
| 1/2 | 35 | 428, 906 | 1 | 19.8M | 35 | 1,309, 5,235 | 9 | 269, 583 |
| 3/4 | 39 | 2,282, 5,637 | 3 | 29.6M | 42 | 16,911, 15,301 | 31 | 362, 755 |
| 1 | 51 | 8,456, 5,906 | 5 | 39.4M | 55 | 12,348, 10,469 | 74 | 451, 888 |

The eighth delivered all 178M packets. **The full size lost 703,463 of 1,289M**, all of `balancer1` in the last 3 s, which equals its `queue_full` counter. No packet was duplicated
or reordered, and all 40.0M flows passed the probe. The highest step without a growing backlog was 15M packets/s.

**The limit is the hosts' network and CPU together.** The first reading of the eighth blamed the network alone, because its busiest host sent 950 Mbit/s and the median `iperf3` rate is 1,100. At the full size
the busiest host sent 888 Mbit/s, which is 65% of its own `iperf3` rate. But `iperf3` has the host to itself. Under the fabric, the tunnel process used 0.82 cores on the median host and up to 0.90,
and each of the seven slowest tenants crossed a host with at most 0.4 idle cores. A median edge host spent 0.9 cores on switches, 0.2 on its gateway and 0.3 on the generator, nearly regardless of the rate,
since batches grow with it. The fleet sent 53 Gbit/s at 39.4M packets/s, or 168 bytes per packet. Hosts with a real network card were not measured.

## The consolidation

Both ran with `--rate-factor 0.25`, and `short-flows` kept its 150,000 new flows/s. When half of the moves had committed, the store's leader was killed, and all
switches of one far host without a gateway were stopped with SIGSTOP: 20 in the eighth and 15 at the full size.

| | Eighth | Full | Target |
|---|---|---|---|
| Packets/s | 2.0M | 10.5M | 40M: missed |
| Packets; lost, duplicated or reordered | 195M; none | 1,370M; none | none |
| Flows probed; lost or remapped | 5.4M; none | 40.2M; none | none |
| Delay before the consolidation: p50, p99, maximum | 40, 147, 324 | 31, 155, 1,811 | |
| The median tenant's worst excess delay in 5 s of that time | 51 to 70 | 50 to 53 | |
| The whole operation | 64 s | 57 s, with 613 moves; 4 more aborted | |
| The first 300 moves | | 16.4 s | 60 s: met |
| Median duration of a move | 6.0 s | 1.9 s | |
| A move's pause: median, maximum | 10, 32 | 6, 52 | |
| A move's excess delay: median, p90, maximum | 146, 365, 1,338 | 58, 138, 1,279 | |
| Its control | 84, 179, 276 | 48, 128, 1,727 | |
| Moves within their control + RTT + 10 ms | 21 of the first 63 | 454 of 613 | all: missed |
| Controls within their move + RTT + 10 ms | 62 of 63 | 546 of 613 | |
| Worst excess delay around the host's loss, of the six tenants with a primary there | 365 | 336 | |
| Their replicas replaced after | 5.5 s | 5.6 s | |
| Longest time without a commit at the leader's death | 0.7 s | 0.7 s | |
| Failovers without a fault; per 1,000 vswitches and minute | 3; 28 | 67; 62 | |
| The same under the rising rate | 3; 36 | 59; 108 | |
| Backups replaced without a fault | 3 | 9 | |

Noise alone breaks the bound on a move's delay: 11% of the controls exceed their move by as much. But 26% of the moves exceed their control, so the consolidation does add delay, 10 ms in the median. The controls
precede the consolidation and have no copies beside them. The eighth is worse because two of its five near hosts lost over two cores, and `short-flows` filled a far host to 800 Mbit/s.

No counter of suspicions exists, so failovers stand in for them. Of the 67, 27 came in the first 10 s of traffic after 30 idle seconds, probably because the measured stalls had decayed. Three events are too few for the ratio to be precise.
The delays above 1 s hit at most 7 tenants at a time, and the seven worst crossed one of three hosts, each of which at times lost a core or more. A larger fleet has more such hosts.

## Found

**A copy towards a stalling host starves (MOV-350).** In the eighth, one copy of 1M entries took about 60 s. At the full size, 481 of the first plan's 491 moves had ended after 30 s, and two copies to the host with the
most stolen time took 40 s. The second plan, which the lost host made necessary, waited for them. A copy tolerates at most 8 ms of [noise](copying-over-a-noisy-path.md), and a delay that drifts by 20 ms reproduces the effect in virtual time.
[A patch](alternatives/starved-copy-tolerance.patch) raises that limit by 8 ms for each 3 s of starvation, up to 64 ms:

| In virtual time, with a new drift every 20 ms | Kept | Patch |
|---|---|---|
| 30 MB over 2 Gbit/s, drift of 20 ms | 5.4 MB in 20 s | 8.2 s |
| Drift of 40 ms | 1.3 MB in 20 s | 13.3 s |
| A tenant's worst delay beside one copy over 100 Mbit/s, drift of 20 ms | 23 ms | 59 ms |
| Beside twenty copies | 32 ms | 143 ms |

It passes the link tests, but all that a copy tolerates becomes a queue on a full link, and a stalling host may well be one. A slow move costs less than that delay, so the patch is not applied.

A reviewer who wrote neither agrees. The bug costs time and no packet or state, although it can prolong a repair, and with it the time with one replica fewer. The reviewer reproduced the table's copies, and tried the smallest step of
the patch, a limit of 16 ms. That ends the drift of 20 ms in 8.2 s too, but not that of 40 ms, and a tenant still waits 59 ms beside one copy and 62 instead of 36 ms beside twenty. In those runs of 20 s, the whole patch reached 329 ms beside twenty.
`LargeDriftStarvesACopy` reports an unexpected success with the patch, so it can fail. It would also have accepted a copy that stops, and now requires progress.

**The lab.** `check` took over two minutes, because each of the 400 tenants' figures read every stream; it now reads the tenant's own. Send times at 100 us would have been
about 4 GB, so `generate` rounds them to 1 ms, and the results were 1.5 GB. The first host receives them one after another, which took a minute. A timeout of the calling command cut 16 of those transfers in the
run with the rising rate, and the same files were sent again.
