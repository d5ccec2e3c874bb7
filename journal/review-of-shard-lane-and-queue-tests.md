# Review of the tests that changed with shards, lanes and ingress queues

A model that wrote none of these changes read their differences from 8e885e3a, and asked whether each check is as strict as before. It ran only the restored tests.

## Restored

`DrainedLink` had waited 20 s for a late gateway's packets, and its new helper waited 30 s. It waits 20 s again.

## Weaker, or with less coverage

| Change | Verdict |
|---|---|
| `vxlan_backlog`, `FullQueueTest` and the simulator's floating attachments set `queue_delay_ms: 0` | The assertions are the same, but they no longer test the default of VXLAN. No simulated fault or move meets a managed queue at a floating address, and no test here puts one before a short qdisc. That needs a checker with an order per flow and counted drops. |
| A lane fault's loss window starts 1 s before the oldest packet in flight, and was widened after a failure | The reason holds: a lost lane holds its whole backlog. The window excuses every unsampled flow of the tenant, though. Only sampled flows prove that the other lanes lost nothing; their check was widened alike, but ends at the next event, and a run with `other_lane_packets: 0` passes. |
| Router tests at level 2 clear `logs_router_literals` | They still reach the edits that they were written for. `RouterWithSilentGateway` and `RouterBehindAVSwitch` no longer run level 2 with its default. |
| GW-79's expected failure became a test with a lagging router | It shows that the target no longer withdraws without evidence. The old sequence, a frame at a target that has withdrawn, can still reorder behind a router that needs over 3 s. The bug's journal says so; no test does. |
| `PermanentEchoFilterTest` | It requires no move, which is stricter. Under the stale route it checks only egress, and it turns off the ICMP rate limit, as does one test of an unknown route. |

## As strict

| Change | Reason |
|---|---|
| `Peer`: a late packet does not take a later flow's slot | Loss, duplication and delay are recorded first. One of the two flows goes without a check of its order, as before. No test covers the branch. |
| `SequenceTracker`: a packet is ahead only if it was sent after the last arrival | It can misplace a packet only after a gap of 8M packets. The bitmap yields the same gaps as the map. |
| `DeliveryChecker`: an order per route | Without shards there is one route. With them, every flow stays on one. |
| `LivenessChecker`: the oldest stall must itself exceed the timeout | With one route, the former condition implies it. |
| `StateChecker` sums a vswitch's shards | The bounds apply to the sum, and `ShardChecker` finds an entry on a wrong shard. |
| `OverloadedRouter` | It required a loss, and now requires that only counted packets are missing. |
| `CapacityProof`, `RingWatermark` and `DrainedLink` | Their expected failures became assertions. Two new ones, MOV-64 and MOV-25, are in the known issues. |
| `DrainedLink`'s store delay starts after the barrier | The fault still starts after the drain and before the reply. |
| `PathProofTest`, `UnderlayMonitorTest`, `RouteTrialTest` | They follow the new states, and still cover `kUnchanged` and `kSuspected` with evidence. |
| The reconciler's fake switch, the packet harness, `TestVSwitch`, the lab's `ConfigMonitor` | Without shards and lanes they check the same or more. |

## Added after the review

- A lab run fails if a lane fault exempts losses and `other_lane_packets` is 0. That figure is a sum over the run's faults.
- Four `ManagedIngress` scenarios put a backlog of one flow in the default queue of a floating address, during moves, a failover and a takeover. They found no bug.
  Several flows, and the seeded runs, still need a checker with an order per flow.
