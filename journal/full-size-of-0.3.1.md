# Where the time goes at full size, in release 0.3.1

`scenarios/full-fabric.yaml` on cf275972 (0.3.1): 2,028 switches, 64 sites, 400 tenants and 40.2M flows, on 120 virtual machines of 4 EPYC cores and 3 more for
the controllers. Round trips were 10, 40 and 50 ms between three regions, and the MTU was 9,000. Each experiment ran once. The hosts' virtual network uses their own
cores, and their speeds differ. A script on each host read its CPU and network counters every 2 s.

**Question.** On one machine, 2,000 switches only wait for a core. With separate machines and jumbo frames, what rate does the fabric carry, and where does a consolidation's time go?

## The main job: a consolidation at 10.5M packets/s

None of 1,497M packets was lost, duplicated or reordered, and no flow was lost, through the consolidation, a drain and the loss of a host.

| Question | Figure | Measured |
|---|---|---|
| Duration | 495 moves packed 1,504 switches into 281. They copied 1,316 replicas, 289M entries and 21 GB. | **41.5 s** |
| Limit | The busiest host received 0.66 GB. At 0.7 Gbit/s, which is what the busiest host of the rising rate below sent beyond this run's median host: | **7.5 s**, so 5.5 times the limit |
| | With the bytes spread evenly over the hosts | 2 s |
| Half, 90%, last | Moves started | 12.5, 22.6, 26.3 s |
| | Copies complete | 15.8, 25.8, 40.8 s |
| | Moves committed | 16.1, 26.3, 41.5 s |
| | Hosts finished | 24.2, 29.4, 41.5 s |
| One move: median, slowest 1% | Copy, of 158,000 entries in the median | 2.3, 12.2 s |
| | From the complete copy to the recorded commit | 0.38, 1.3 s |
| | Pause of its packets | 8, 38 ms |
| The hosts' 480 cores, up to the 90% (before it) | Switches and gateways, computing in user space | 48 (49) |
| | The same, in system calls, which include sending | 67 (67) |
| | Generators; the virtual network and other kernel work | 35 (36); 152 (149) |
| | Taken by other virtual machines; idle; disk | 34 (38); 130 (131); 0 |
| | Threads of switches and gateways that waited for a core | 299 (371) |
| Network | The median host sent, in Mbit/s | 213 (165) |
| Controllers | The busiest thread; etcd, in cores | 0.47 (0.28); 0.38 (0.08) |
| Moves in progress | Of 64 allowed | 60 |
| The last ones | Two copies of 170,000 entries took 23 and 15 s. Each involved one host that lost 2.5 of its 4 cores to other machines. All others had ended at 29.4 s. | A tail of 15 s |

**The machines mostly waited.** The consolidation changed neither their CPU use nor their idle time, and added 48 Mbit/s to the median host. A copy ran at 5 MB/s, and 64 ran at once.
The plan also copied the largest tenant's shards, 2M entries each, onto one busy host, although they could have stayed. The tail is a slow machine that nothing routed around.

| Other events of that run | Measured |
|---|---|
| Drain of one machine: 10 moves, 44 MB | 3.9 s, against the planner's estimate of 0.13 s. Each copy took 0.9 to 2.0 s. |
| A silent loss of one host with 5 primaries | Worst delay 342 ms, within this fleet's noise |
| Without a fault, in 230 s: failovers, failbacks, detours | 68, 63, 20 |
| Delay before the consolidation: p50, p99, worst | 37, 260, 1,260 ms |
| During it | 35 to 39, 180 to 336, 2,706 ms |
| After it | 32, 88, 438 ms |

Packing the replicas onto fewer switches *lowered* the delay, and the threads waiting for a core fell from 371 to 131. Wake-ups are the load.

## A rising rate, without moves

| M packets/s | p50, ms | p99 | Worst | Cores of switches and gateways | Of generators | Mbit/s: median host, busiest |
|---|---|---|---|---|---|---|
| 10 | 40 | 470 | 2,591 | 106 | 80 | 163, 387 |
| 20 | 42 | 4,161 | 28,114 | 105 | 80 | 256, 540 |
| 30 | 47 | 15,032 | 23,016 | | | |
| 40 | 56 | 8,456 | 12,319 | 108 | 82 | 423, 926 |

In the last 2 s one tenant's ingress queue overflowed and dropped 283,671 of 1,318M packets. Nothing was duplicated or reordered, and no flow was lost. About 2% of the bytes were retransmitted.

- **The switches use the same CPU time at 10M packets/s as at 40M**: 10 us and 2.7 us per packet. Whatever is saved becomes smaller batches and more wake-ups, so a shared host is always contended.
  At 10.5M, a switch with one primary took 0.10 cores for 25,000 packets/s, one with only backups 0.024, a gateway 0.27, and an empty one 0.0007.
- **Jumbo frames did not help**, so the earlier run's limit was not the network's datagram rate alone. A few busy tenants fall behind while the median host has 0.7 idle cores.
  The one that overflowed had its gateway on a host with 0.1 idle cores, where that thread ran for 0.14 s and waited for 1.0 s of each second. Its cause was not traced there. Separate experiments show that pacing collapses under such stalls.

A first attempt at the consolidation is void: one host's generators missed their start time, which stopped those of seven more.

## A drain and a machine's loss on one machine

The same commit on 20 CPUs of a shared virtual machine, with the topology and flows of `peak-drain.yaml` at half of its rate. Counts and medians are reliable, maxima are not.
A drain copied 7.5M to 8.5M entries, or 310 to 350 MB, in 2.4 to 2.7 s. **Its limit is 0.45 s**: two empty switches each insert 3.7M entries at 110 ns, and three transactions with five round trips add 0.04 s.

| Phase | Finished, ms: half, 90%, last | Own duration: median, 90% | Waits for |
|---|---|---|---|
| Queued, and first store write | 1,426, 2,192, 2,426 | Write: 5, 11 | **8 slots per switch**; etcd |
| Learners join | 1,419, 2,197, 2,443 | 9, 67 | Round trips; retry timers |
| Copy | 1,467, 2,221, 2,518 | 39, 269 | Window and task quota |
| Path proof, concurrent | 1,424, 2,208, 2,449 | 17, 116 | Polling with backoff |
| Capacity proof, concurrent | 1,464, 2,178, 2,444 | 8, 73 | 1,171 rounds; 105 MB of padding |
| Arming | 1,485, 2,231, 2,527 | 21, 58 | 3 ms report timer; etcd |
| Both proofs again | 1,491, 2,247, 2,559 | 11, 36 | Polling |
| Barriers, to the handoff | 1,555, 2,315, 2,659 | **39, 122** | **16 attempts** |
| Handoff commits | 1,558, 2,317, 2,666 | 2.7, 7 | 2 round trips |
| Recorded commit | 1,592, 2,335, 2,679 | 13, 29 | Report timer; etcd |
| Freeing | 1,597, 2,345, 2,681 | 18, 38 | Report timers; etcd |
| Verdict | 2,703 | 22 | 20 ms poll timer; etcd |

The duration is the 140 moves times their mean duration of 255 ms, divided by a concurrency of 13. **They waited for one of 8 slots per switch.**

Six losses in `peak-crash.yaml` began with 20 primaries per switch, and ended with 5 to 56. Once, 39 of a machine's 54 primaries went to one switch. The 120 to 152 repairs of each loss started at once, and caused a second peak of delay.
