# Making the lab state the promises

## Problem

The lab passed runs that broke promises, and understated delay.

- Excess delay subtracted the larger of the medians before and after a move, so a lasting backlog was its own
  baseline: 21 s was reported as 0.
- Windows ended 1 s after the event. `ci/failover` reported 1,296 ms for an outage of 2,218.
- Every fault exempted losses, in a window as wide as the worst "steady" delay.
- A switch that skipped a snapshot entry passed five of six move scenarios, and one that released before the
  commit passed all seven failover scenarios.

## Decisions

**Baseline.** The median before the first event, plus propagation delay computed from the topology and the
committed moves. Nothing measured after the first event enters it.

**End of a window.** The first 100 ms whose median is within 25% plus 1 ms of the baseline, for every stream. The
run must know this while traffic flows, to make room for the controls. Copying all delay records would stall the
generator, so the recorder also keeps one median for each 100 ms, and the same analysis runs on those.

**Recreated entries.** A firewall consults its rules only for a packet without an entry, and the rule counters are
replicated. More allowed packets than flows opened therefore means a lost entry. Not built: a meter in every
scenario, which changes the load under test; and `flows_created`, which is not replicated. A NAT or load balancer
entry that is recreated with the same translation, before any reply needs it, stays invisible.

**Release before commit.** A successor reprocesses the same input and usually produces the same bytes, so clients
rarely see the fork. The lab checks causality instead: with `switch_rtt_ms` between all replicas, no packet can
arrive sooner than that. The first version used an `impair` event. That raised the delay for good after the baseline
was taken, so each run waited 30 s for it to return (`ci/failover`: 46 s instead of 21) and had no control.

**Faults without a quorum.** The lab asked the API which tenants a fault would hit, and waited for the answer. It
now uses the last list of slices that any controller returned.

## Results

The corrected lab on the data plane of 0.1.0, one run each, on 32 cores that other work overloaded (load average 20 to 90):

| Scenario | Result |
|---|---|
| `ci/failover` (without `switch_rtt_ms`) | outage 2,220 ms |
| `repeated-moves-with-backlog` | `move_max` 25.07 s, worst delay 25.10 s, 99,756 lost |
| `move-with-backlog` | 9,363 lost |
| `pause-with-backlog` | 22,454 lost |
| `move-to-unreachable-target` | 99,385 lost |
| `isolated-site` | outage 17.3 s, 210,175 lost, protected after 18.2 s |
| `ci/move-across-small-mtu` | the slice stops: 6,055 packets and all 1,000 probes lost |

The skipped entry at first went unnoticed in `ci/drain`. That drain promotes existing backups and copies only to new
ones, so the damaged copies never served. The scenario now makes each of them the primary once. In general, a
black-box client cannot see damage in a backup that is never promoted.

One run of `isolation` reported a cross-tenant packet among 50,101 ICMP errors. The checker read an error's bytes as a
tag before testing its type, and the tag's 16-bit check passes once in 65,536. A unit test with 300,000 errors reproduces it.

## Proxies

One `links` entry sent every channel of every process through proxies with two tunnel threads, and each aggregate took
a global lock. Now only the processes and channels that a link or an event can affect have proxies, each switch's proxy
has a thread, and a path without a rule takes no lock. A switch advertises one address to all peers, so the traffic
inside a site that has a link still passes through its proxies.

Median one-way delay at 400,000 IMIX packets/s through a firewall and a NAT inside one linked site, with the switches of
0.1.0. The runs alternated at a load average of 90, so they rank the versions but give no capacity:

| Lab | Three runs, ms |
|---|---|
| 0.1.0 | 28.3, 14.9, 39.8 |
| New proxies | 16.0, 12.1, 16.0 |
| No link | 11.3, 11.5, 8.9 |

That comparison first failed to start: requests listed every field with its default value, and a controller of 0.1.0
refuses fields that it does not know. Requests now omit default values.

## Three corrupted packets on saturated cores

One run of 0.1.0, with 11 s of delay, counted 301 packets as lost and 3 as corrupted. Its logs are gone, so the cause is inferred.

| Candidate | Finding |
|---|---|
| The lab collects its threads' records one after the other. | Reproduced. A packet that arrives after the delivery timeout is still answered, although the sender's count is already written. The receiver, which is read later, then holds a sequence number that was "never sent": one corrupted packet per stream, beside the late packets as losses. A peer now sends nothing once its records are written. |
| An ICMP error passes the tag's check. | It counts as cross-tenant, except for 1 in 4,096 of those. |
| The product alters a packet. | No path was found by reading. Datagrams are authenticated, and a skip resumes at a record boundary that the sender named. |

## A missing control figure

A slice that a run creates has no packet before the first event, so its baseline is its fastest packet. On a loaded machine no
interval's median came near that, and the report lacked its control figures. The running lab, which sees only medians, had judged it
recovered. Both now compare an interval's median with the median of medians.
