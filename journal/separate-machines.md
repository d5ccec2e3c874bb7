# The fleet on separate machines

On one machine, the 2,000 switches of `nightly` saturate 32 cores, so its 77 s consolidation said more
about that machine than about Zinnia. The CLI had not been timed at that size.
[figures-of-0.1.0.md](figures-of-0.1.0.md#separate-machines) has
the current figures and the hardware. They are from the [second series](#second-series); the sections before it describe the first.

## How a scenario is divided

| Option | Result |
|---|---|
| One `zinnia-lab run` with remote daemons and one generator | Not built. It would keep the events and the whole report, but all traffic would cross one host's network of under 1 Gbit/s, and faults would need an agent on every host. |
| Each host computes its share from the same arguments, and follows its clock | Chosen. The hosts exchange only their results. Operations and faults are the user's own commands. |

The price is that events are not run: the first series left out the late switch of `nightly`, and the store's leader was
killed by a separate script that polled the operation. `check` compares no drop counter.

Each generator reads every tenant and skips the addresses of other hosts. With only its own tenants, each
would have applied the limit of 2 million setup packets per second by itself, and the open-loop probe
would have run up to 64 times too fast. The results of one nightly run are 454 MB.

## Nightly

A rehearsal at one eighth of the size on 8 hosts passed, and so did both full runs. The expectation was that
a real network would make moves slower. They were four times faster (22 and 17 s against 77 s), since
hosts were about half idle and the run had no late switch.

| | First run | Second run |
|---|---|---|
| Packets, none lost | 122 million | 116 million |
| Time to open the flows | 73 s | 60 s |
| The first 300 moves that copy a primary's state | 2.9 s | 3.3 s |
| All 1,878 moves; none aborted | 22 s | 17 s |
| A move's pause: median, p99 and maximum | 3.7, 14 and 20 ms | 4.3, 16 and 56 ms |
| Longest time without a finished move, at the leader's death | 0.6 s | 0.5 s |

Between the two runs, the log began to carry the packets of light links. Means over the 64 hosts, on
different virtual machines:

| | Without | With |
|---|---|---|
| Sent per host under the steady traffic, Mbit/s | 31 | 47 |
| Sent per host while the flows open, Mbit/s | 136 | 201 |
| Cores per host for switches, steady | 0.64 | 0.68 |

A controller used 0.25 cores with the steady traffic and 0.8 during the moves, its etcd 0.1 and 0.7. The
one-way delays (median 20 ms, p99 94 and 105 ms) include the setup and the offsets between clocks, so they
are not published.

## Throughput

None of 26 trials lost any of their 2.8 billion packets. With `iperf3`, a host received 0.15 to 1.8 Gbit/s of UDP, with a median of 0.8.

| Hosts | Sustained packets/s | p99 in ms at 300,000 packets/s per host, three trials | At 350,000 | At 390,000 | At 500,000 |
|---|---|---|---|---|---|
| 8 | 3.1M | 17, 19, 18 | 19 | 21 | 277 |
| 16 | 6.2M | 25, 30, 29 | 39 | 59 | 1,611 |
| 32 | 12.5M | 19, 26, 20 | 24 | 53 | 520 |
| 64 | 19.2M in 2 of 3 trials; 12.8M in one trial (p99 24 ms) | 25, 80, 436 | 2,282 | 621 | 3,892 |

Loss is no criterion here: at 500,000 packets/s per host every packet still arrived, up to several seconds
late. The bound of 100 ms on the p99 was set after a first series on 8 hosts, where the p99 was 15 to 25 ms up to
300,000 packets/s, 210 ms at 400,000 and 2.7 s at 600,000. The lab's 5 ms is below this network's median.

From 400,000 packets/s the generators poll and take 1.5 cores in place of 0.35, so the trials at 500,000 also
had less CPU to spare. That is why one step is 390,000. The 32 hosts were a subset of the 64, without the slow ones,
so the table does not separate the size of the fleet from the luck of the draw. In each of the four trials on 64 hosts
with a p99 above 400 ms, at least one of the same two hosts lost over a core to other virtual machines or
sent far less than the rest. Those two also measured 149 and 420 Mbit/s with `iperf3`.

Not measured: a faster network, on which the switch would be the limit.

## What users wait for

Every read took under 0.5 s. Medians in ms: `status` 85, `get switches` 221, `get slices` 208, `get moves` 201, `get operations` 192,
`describe slice` 84, `describe switch` 64, `flows` 69, `top` 364, `consolidate --dry-run` 287 and a scrape 381. Two things were worse.

**`zinnia apply` of 400 slices.** It makes three requests per slice, and each had a TLS handshake of its own.
The client now reuses a connection that has been idle for under a second. Three alternating runs on 2,000 idle switches:

| | A handshake per request | Reuse |
|---|---|---|
| `apply --wait`, s | 34, 49, 30 | 22, 16, 19 |
| Its CPU time in the client, s | 8.5 | 1.6 |
| `delete`, s | 19, 25, 18 | 13, 12, 8 |

The rest was not profiled. The requests are sequential, and each change waits for the store.

**The controller's memory.** It was 770 MB after the first series of calls. glibc gives each of the API's 64 threads
an arena, up to 8 per core, and each arena keeps the memory of its largest reply. Five replicas of one cluster, on 4
cores each, served 70 scrapes and then 70 lists of switches and slices:

| Arenas | MB before | MB after | Scrape, ms |
|---|---|---|---|
| Default (32), two replicas | 325, 300 | 831, 882 | 270, 286 |
| 4, chosen | 313 | 385 | 286 |
| 2 | 256 | 321 | 273 |
| 1 | 253 | 285 | 451 |

Two would do for one client; four leave the event loop's arena to fewer threads. With either, the worst wait
of a trivial request during the scrapes was 112 ms against 78 and 89 ms, in one sample each.

**Not fixed.** Replies are built on the event loop. A trivial request waited 25 ms behind a status, 27 ms behind the
switches, 33 ms behind the slices and 60 ms behind a scrape. A read-only identity may send 200 requests per
second, which at this size is enough to occupy a replica's loop. `zinnia get operations` also fetches every
stored move to count the committed ones.

## Failures

No run broke a promise. These went wrong:

| Failure | Cause | Remedy |
|---|---|---|
| The first five trials on 64 hosts ended in the setup. | The setup rate is shared by all tenants, so 100,000 flows each took 9 to 12 s, and `--setup-s` was 5. | 25,000 flows and 6 s, for every size. |
| The script's test hung once. | A generator that failed at once connected to the collecting host before that listened. | The sender retries. The test now forces this order. |
| The same test hung after another test in one process. | It inherited the other cluster's `ZINNIA_TLS_DIRECTORY`. | It drops such variables. |
| At the second run's start, the controllers logged 592 TLS handshakes that a switch had abandoned. | Not investigated. All 2,000 switches were connected after 20 s. | None. |

## Second series

Congestion control, log shipping and failure detection were rewritten after the first series, so it was repeated on c43483d, on
69 new virtual machines of the same size. It was not repeated after 7cc79f0 and c4f5db0, which change failovers and bound the
pacing delay. A TCP relay on the host of `cs1` delayed the controllers' messages to it by 10 s, for 60 s from just before the consolidation.

**Nightly, first run: three controllers killed by mistake.** The script that kills the store's leader ran on every
controller's host, and its guard against a second kill did not work. It killed three successive leaders within 4 s. The store lost its quorum after
1,216 commits, with 43 moves active, and the two remaining controllers refused changes. Traffic ran for
another 100 s: all 119 million packets arrived and all 40.0 million flows passed the probe. The controllers were not restarted, so this
run says nothing about resuming the operation.

**Nightly, second run.** Only the controller that led before the consolidation could be killed. To save time, the setup was shortened from 130 to 100 s
and the traffic from 150 to 110 s. The leader died after 1,003 moves. The first plan took 19 s, as in the first series. The other
22 s were four further plans for the two moves whose target was the late switch. Each attempt aborted after 3 s, and the planner
chose `cs1` again: one vswitch needed five attempts, and its last took 11 s. The controllers logged no commit for
0.7 s after the kill; by the moves' own `finished_at_s`, the gap was 0.2 s. The vswitches' epochs rose by 1,889 in total, one per move, so none failed over.

| Median host | |
|---|---|
| Sent under the steady traffic, while the flows open, and during the moves, Mbit/s | 35, 161, 72 |
| Cores for switches, and for gateways, steady | 0.68, 0.25 |
| Cores for a controller, and for its etcd, during the moves | 0.76, 0.71 |

**Throughput.** The smaller fleets were the first 8, 16 and 32 hosts, without selection. Time allowed only one trial
for most rates, and two on 64 hosts at 300,000 and 390,000 packets/s per host. The rise from 19.2M to 25.0M packets/s is not
evidence of a faster product: the smaller fleets sustain the same rates as before, a packet costs the same bytes, and the
slowest host carried 400 Mbit/s with `iperf3` instead of 150. The trials do not separate the two limits at 500,000, where the network
is near its capacity and the median host has 0.4 idle cores instead of 1.4. At 390,000 the switch and the gateway use
0.4 to 0.5 cores each. In the trial with a p99 of 386 ms, one host lost 0.7 cores to other virtual machines, but the same host
lost 0.8 and 0.5 in the trials before and after it, which passed; the cause is not established.

**CLI and API.** No median changed by more than 30 ms, except that of the dry run's request, from 200 to 168 ms. The waits of the event loop were not measured again.

**Observed and not fixed.**

- During the election after the leader's death, each surviving controller logged "no quorum", with the advice about
  `--store-force-rebuild`, and voted again within 40 ms.
- The switches' `tunnel_unknown_key` counters rose from 572 to 11,942 in total between the start of the traffic and the end of the run. No tenant packet was lost. Not investigated.

## Twenty times the traffic

Commit 476ffd8 ran `nightly` once with every rate multiplied by 20, which is 2M IMIX packets/s, and default settings. There were 64 virtual machines
of 8 cores and five controllers, in four regions with round trips of 10 to 30 ms. One host without a gateway was lost 10 s into the consolidation.
**It missed the targets.**

| | |
|---|---|
| Packets | 447,420,389 sent; 19,683,385 lost, which equals the `queue_full` counters; none duplicated or reordered |
| Flows | All 40,000,994 passed the probe. |
| One-way delay, setup included | Median 88 ms, p99 63 s |
| Consolidation | 97 of about 1,440 moves in 90 s, so the spread was refused |
| Unrequested work | 8,939 changes of a primary and 70 fences. 108 moves were active before the consolidation began. |

The fabric was overloaded before any event, so there is no control and no figure for a move's delay or the outage. One host sent 70,000 datagrams/s, or
450 Mbit/s, and its tunnel process used 0.8 cores, with 2.7 cores idle. The network was probably the limit, but its capacity was not measured. Repairs of lagging
backups added to the load.

A second run, meant for the scenario's own rate, had no traffic or flows: the generators' start time had passed. Its consolidation took 29 s
with the same loss of a host, and the spread 34 s. One of 2,060 vswitches was unprotected in the last status, and about three primaries changed per second on the idle machines;
neither was investigated. All five controllers were then killed and restarted. Each logged connections from all 1,967 live
switches within 4.6 to 6.1 s, but `zinnia status` showed them only after 15 to 21 s, and three replicas then still had no quorum. The target is 10 s.

## A load that the network carries

The hosts' tunnel carries about 60,000 datagrams/s each way, nearly regardless of their size. Twenty times the scenario's rates is a mean of only 233 Mbit/s per host, but
its chains of 2 to 20 firewalls then have 1.5M visits per second, mostly by single packets. At three datagrams each, the least possible, that is 69,000 per host.

Both runs had 64 hosts of 8 cores, five controllers of 4, and four regions 10 to 30 ms apart. Each site now lies within one region. The settings were the defaults,
except for `--mtu 9000`. One host with 38 switches and no gateway lost power about 20 s into the consolidation. Each ran once, and the second had a later build.

| | Every rate times 20 | 2M packets/s divided evenly among the 120 large tenants; the others unchanged |
|---|---|---|
| Datagrams/s sent by a host, in one region | 49,000 to 70,000 | 11,000 to 43,000 |
| Packets lost | 7.6M of 407M, of which the largest tenant lost 7.0M | None of 448M |
| Flows lost, duplicates, reordering | None | None |
| One-way delay, setup included: median, p99, maximum | 40 ms, 28 s, 36 s | 28 ms, 344 ms, 8.1 s |
| Consolidation | About 1,980 moves in 97 s | About 1,900 moves in 55 s; 4 aborted |
| Spread | Unfinished | About 2,200 moves in 49 s |
| Unrequested changes of a primary | About 4 per second logged by one controller | 428 in 160 s, by all five |

The first was overloaded before any event: its control had 20 s of excess delay. In the second, every vswitch was protected after each operation.
**The second run's excess delay and outage are unknown.** The output of `check --window` was truncated, and the machines were released before it was repeated.
Whether the 8.1 s belong to the setup, a move or the lost host is unknown too. Most tunnel processes still used 0.8 to 0.9 cores, probably because a gateway sends every 100 us
whatever the path's round trip.

Batching at the ingress whenever most paths have a standing queue might let the first load fit. It was not built: the queue also appears during a burst
or with jitter, and disappears once the batching works. Four more runs were abandoned: one that kept the large tenants' skew, one with a wrong scenario
file, and two whose generators started before their directory existed. A longer wait for the servers, the first guess for the last two, changed nothing.

## Restarting every controller

Times are seconds from killing all five. The store had about 9,500 keys. In the first two columns its log began at the first entry, so each member replayed all of it.

| | Before | After | After, with a short log |
|---|---|---|---|
| The last switch connects | 4 to 6 | 4.6 to 6.0 | 3.8 to 5.9 |
| `status` reports that number | 14.5 to 17.7 | 4.9 to 6.1 | 3.9 to 6.0 |
| Every member has exported its keys | 8.9 | 7.7 | 2.1 |
| A majority has loaded the new store | 12.3 | 11.8 | 6.5 |
| `status` has a quorum and the counts: first replica, last | 14.5, 17.7 | 14.7, over 18 | 9.4, over 13 |

`status` used to show "0 of 0" until the store was loaded. It now gives the connected switches among its problems; the counts stay zero, because scripts wait for them.
**The store itself still needs more than 10 s**, and confirming every placement took 20 to 24 s. Adoption scanned all 2,000 sessions for each vswitch, which was a quarter of the
event loop's time after the load. It now uses an index, but the table shows no gain from that. What occupies the following seconds was not profiled again.
A replay of 4.9 s took 4.3 s with `GOGC=800`, and 4.9 and 5.2 s with `--backend-batch-limit` 1,000 and 300, so neither is used.
