# The fleet on separate machines

On one machine, the 2,000 switches of `nightly` saturate 32 cores, so its 77 s consolidation said more
about that machine than about Zinnia. The CLI had not been timed at that size.
[docs/performance.md](../docs/performance.md#separate-machines) has
the current figures and the hardware.

## How a scenario is divided

| Option | Result |
|---|---|
| One `zinnia-lab run` with remote daemons and one generator | Not built. It would keep the events and the whole report, but all traffic would cross one host's network of under 1 Gbit/s, and faults would need an agent on every host. |
| Each host computes its share from the same arguments, and follows its clock | Chosen. The hosts exchange only their results. Operations and faults are the user's own commands. |

The price is that events are not run: the late switch of `nightly` was left out, and the store's leader was
killed by a separate script that polled the operation. `check` compares no drop counter.

Each generator reads every tenant and skips the addresses of other hosts. With only its own tenants, each
would have applied the limit of 2 million setup packets per second by itself, and the open-loop probe
would have run up to 64 times too fast. The results of one nightly run are 454 MB.

## Nightly

A rehearsal at one eighth of the size on 8 hosts passed, and so did both full runs. The expectation was that
a real network would make moves slower. They were four times faster (22 and 17 s against 77 s), since
hosts were about half idle and the run had no late switch.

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

Every read took under 0.5 s. Two things were worse.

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
