# The clients' record of shards and lanes

A model tester, who wrote none of the code, checked [shards](../docs/sharding.md) and [lanes](../docs/lanes.md) on real processes: 3 controllers,
5 switches and 4 gateways on one busy machine, with a failure timeout of 60 ms. The lane client was written from docs/lanes.md alone, which sufficed.
It recorded each packet's connection and time at both ends. It is not part of the repository.

The slices had no sharding or 2, 3, 4 or 16 shards: a NAT with hairpinning and static mappings, a firewall, a router, and a chain of three vswitches with a load balancer.
The load was 2,500 packets/s with bursts of up to 3,000, and about a sixth of the datagrams were fragmented.

## Promises

| Promise | Check |
|---|---|
| Moves, updates, drains and additions of lanes, restarts in place, and the fault of a switch or controller lose nothing. | Every packet arrives. Switches are killed as soon as they are "safe to stop". |
| An eviction loses only that lane's packets. | A loss needs a session that ended during a fault of its own gateway or path. An ingress loss must follow that session's last flush echo. |
| A short stall, or the loss of all lanes, evicts none. | No started session ends without a stop record or such a fault. |
| No duplicate, reordering within a flow, or leak | Sequence numbers and ports, without exemptions |
| No state is lost. | Each flow keeps its mapping and backend. `flows` and the meters agree with the record. |
| One primary for each shard | No two answers name different primaries for one epoch and term. |
| Counters are exact. | Under rate limits and firewall drops, the counters equal the missing packets. |
| One unavailable shard or lane does not stop the others. | Their flows deliver during the fault. |
| Bad input is refused, and harms no other slice. | 34 bad slice files and updates, 8 bad commands, and a client that breaks the lane protocol |

The checker can fail. With a client that omits its flush records, and drops, repeats, edits or misdelivers 1 in 75 frames, it reported loss, duplicates, reordering, leaks, changed mappings and wrong counters.

## Findings

| | What happened | Outcome |
|---|---|---|
| H1 | An update that replaced a sharded NAT lost the packets between its shards, uncounted and without a fault: 522 of 14,403 in 8 updates, with 10 ms of delay. | Fixed (MOV-64): 0 of 15,416. |
| H2 | A lane failed while one of four shards was unavailable. Its flows of the other shards stopped too: 25 of 54. | Not fixed. docs/lanes.md now states it. |
| H3 | That shard returned 4 s later and sent its backlog to the closed session, which lost about 400 packets. | Not fixed. docs/lanes.md now states it. |
| H4 | A lane reported that it was drained. The only other lane was then evicted, so it started again, and the controller's commit closed it. With a slow store, 4 of 5 drains lost about 700 packets each. | Fixed: no such loss in 10 drains. |
| H5 | An attachment's packet counters omit a drained lane: 1,691 instead of 3,218. | Not fixed. docs/lanes.md now states it. |
| H6 | All gateways were cut off from all other switches for about 1 s, soon after a lane's addition. Lanes were evicted although the vswitch reached none, which lost about 1,000 packets. | Fixed: no eviction in 42 such faults. |
| H7 | After H1's fix, inserting or removing a vswitch beside a sharded NAT lost hairpinned and statically mapped packets, uncounted: 116 of 26,809 in 167 updates. | Fixed: 0 of 27,380 in 110 updates. |
| H8 | Inserting or removing a vswitch between two fragments of a datagram loses that datagram, also without shards. | Not fixed. |
| H9 | Without a fault, 1 to 3 delivered packets of a slice were counted as `link_reset` during 50 to 70 lane drains. That showed in 3 of 4 runs from 41b57188 on, and in none of 3 earlier ones. | Open at 0791d97a. |

After an eviction, `link_reset` is an upper bound: one slice counted 166 for 152 missing frames.

Once, traffic was delayed by up to 6.7 s after 2 s of loss towards a gateway, at a load average near 2,000. Nothing was lost. A directed test did not repeat it, and the cause is unknown.

## Counts

116 runs on commits from edbaaf8d to 0791d97a checked 11.8M packets, with 6,319 moves, 5,605 lane drains, 6,375 updates,
975 restarts in place and 797 faults. None showed a duplicate, a reordering, a leak, a changed mapping or lost state.
The checker attributed 136,520 lost packets to failed lanes.

In one run without controllers, a lane's sessions ended 6 ms after a kill, 0.42 to 0.44 s after a pause or a partition, and 0.64 s after a one-way partition. The other lanes' flows lost nothing.
Before H9, with 51 lane drains, 70 moves and 38 restarts in place, the drop counters equaled the 29,820 missing packets exactly.

## Not covered

Lanes over TCP or chosen by `site`, more than three lanes, TCP and IPv6 flows, TLS, several sites or machines, approximate policers, health checks, and rates near a thread's limit.
In the random runs, the checker cannot tell to which lane a lost egress packet was sent, so it accepts any session of that attachment that failed at that time.
