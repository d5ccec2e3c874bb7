# Leadership under common congestion

## Problem

On 64 virtual machines, about three primaries changed per second without traffic, and 8,939 changed under an overload, which that made worse
([separate-machines.md](separate-machines.md)). A simulated fleet of 6 hosts and 12 vswitches reproduced both. Counters of the verdicts and of
each change's reason showed five causes.

| Cause | Change |
|---|---|
| An idle probe had the 10 ms timeout, although no packet gains from that failover. | It has 400 ms more. Any packet or neighbor's query that waits for the peer ends the extension at once. |
| A wrong suspicion was forgotten with a half-life of 4 s, and only its own path learned from it. | Each recurrence doubles the half-life, up to 256 s. Stalls of two different peers raise the timeout of all paths. A suspicion counts as wrong only if no datagram was lost and the peer returned within 400 ms, so crashes and partitions teach nothing. |
| Only a path with traffic can be found lossy, so an idle backup always looked better than its primary. Near the threshold of 20%, chance decided. | The better path is measured, and must lose under 10%. |
| Probes began 2 ms after the *least* RTT, so each datagram in a standing queue caused about five more. | They begin after the smoothed RTT. |
| A burst into a primary's link hid it from both backups, and the failover sent the next burst. | While the primary's own probes arrive, the election waits up to about 70 ms more. |

## Results

Changes of primary, one seed each, in virtual time. "After" is without the last change above, and includes the time in which the timeouts adapt.
`tests/simulation/scenarios/leadership_test.cc` has shorter versions.

| Condition | Duration | Before | After |
|---|---|---|---|
| Idle; each link stalls for up to 80 ms every 2 s | 300 s | 36 | 0 |
| 50 packets/s per slice; such a stall every 15 s | 300 s | 272 | 48 |
| Each process pauses for 1 to 100 ms every second | 60 s | 106 | 8 |
| The same every 50 ms | 60 s | 24 | 16 |
| Other traffic of 1.4 times each link's capacity; queues of 5, 30 and 600 ms | 15 s | 256, 8, 2 | 0, 0, 0 |
| Thousands of probes in those runs | | 227, 212, 183 | 54, 129, 15 |
| 20% and 30% loss on all paths | 15 s | 279, 26 | 0, 0 |
| The tenants overload a gateway's link, with a queue of 30 ms | 10 s | 7 | 22 |

The last row got worse. Its trace showed one transfer and then a cascade of bursts, which led to the last change; the row was not run again. With all
changes, stalls every 7.5 s caused 44 changes in the first minute and none in the second.

Real processes, on six reserved cores of a loaded machine, failed over in a median of 17.2 ms. `lossy-primary`, shortened to 5 s, had a worst delay of 17 ms, and
`deposed-primary` 42 ms. The virtual machines were not tried again for this entry.

## Costs

- A real crash on a contended system is detected after 1.5 times the longest recent stall, for minutes after the contention has ended.
- An idle vswitch or gateway fails over 0.4 s later.
- A primary that can send but not receive is replaced after about 80 ms instead of 10.

## Not built

| Option | Why not |
|---|---|
| Damping each vswitch's changes, as BGP damps routes | It treats every cause alike, so a truly lossy primary would stay for as long as the penalty lasts. |
| Doubling the restoration delay with the term | It at most halves the changes. |
| A long half-life from the first suspicion on | One stall while slices are created would slow failovers for minutes. |
| Ignoring loss while the RTT shows a queue | The worst case above had a queue of only 5 ms. |

## A wrong guess

The first rule for idle probes left 16 of the 36 changes. When the first of two probes was answered, the second counted as an overdue message.
