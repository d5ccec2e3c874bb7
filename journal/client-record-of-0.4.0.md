# The clients' record of development builds of 0.4.0

A model that wrote none of these changes ran real processes from af3bda80 to 1db1ebc6, on one 32-core machine with a load average of 27 to 370.
Its client recorded every packet, over sockets and over its own implementation of both memif modes. No delay here is a measure of speed. The scripts are not in the repository.

## Promises

| Promise | What the checker compares |
|---|---|
| P1 | Each flow's meter count, translation and mapping log against the record. No `StateLost`, and no skipped gap. |
| P2 | No duplicate, corruption or reordering within a flow. A loss needs a gateway's fault, a double fault, or a counted overload. |
| P3 | No translation changes, and no outside port has two flows. All controllers list the same events. |
| P4 | Each packet arrives at its own slice's port. |
| P5 | Operations end, and every slice is protected within 30 s of a fault. |
| Wake-ups | The last packets before a silence arrive without further traffic. |
| Queue memory | A slice within its contract loses nothing beside two backlogs, whose drops are counted exactly. |
| Expiry | An entry never expires early. |

## Results

| Check | Size | Result |
|---|---|---|
| Random operations and faults, at 200 to 250,000 packets/s | 20 runs: 46.1M packets, 4,428 moves, 105 splits and merges, 100 drains, 600 updates of links, 373 faults | No duplicate, reordering, leak or lost state. 43,104 packets were lost with gateways' faults or double faults, and 1.24M as counted overload. Four runs failed, see below. |
| Of those: from 0.3.1, with a random release at each restart, and then the finalization | 5 runs, 8.5M packets | No loss |
| Of those, on 1db1ebc6 | 3 runs: 8.6M packets, 918 moves, 49 faults | No loss |
| A few packets during and after each operation or fault, and then silence | 1,560 waits | All arrived: within 120 ms in one site, and 464 ms with 40 ms between sites |
| Feature audit: lanes, shards, upgrade, backlogs, updates, detours | 10 runs, 1.22M packets | Passed |
| Two backlogs on a gateway of 256 MiB, through moves, failovers and restarts in place | 3 runs | The third slice lost nothing. The backlogs took 172 MiB, and up to 228 MiB in later rounds, probably with the moves' reserves. |
| Drains to 96% of the flow capacity, and other fleet operations | 376 moves | No loss, no switch above its capacity, and no move afterwards |
| A slice with 5% of a link that three others overload, and that moves every 2 s | 6 runs | It lost nothing. |
| NAT and load balancer, 70 ms before a timeout of 12 s, after a move and a failover | 120 flows each | None had expired. None of 120 others outlived the slack by 0.6 s. |
| Rollout from 0.3.1, rollback, rollout and finalization, with lanes and floating addresses | 3 runs | Two concurrent runs lost 183 and 179 packets of a floating address, see below. The third lost none. |
| Reproducers of earlier bugs of priority 1 | 226 scripts | 219 hold. FN-540 and MOV-514 are still open. Five could not set up: three fail so on 0.3.1 too, and two need release 0.2.1. |

Reading found [FN-1700](bugs/FN-1700-shared-affinity-overwrites.md), and an archive's test [OPS-1701](bugs/OPS-1701-stored-nat-loses-its-vlan-key.md). The record found no bug.

## Failed runs and open leads

- Two runs overloaded a link of 40 Mbit/s throughout. A sharded slice was `unavailable` for 30 s, and packets waited for up to 73 s. Release 0.3.1 did the same in one of two runs.
- Two failures were the test's: traffic to a port without a service, and a check of counters across a controller's restart.
- The two rollouts lost their packets at the same two instants, in separate clusters, at a load average near 370. By inference, the machine stalled (GW-12, GW-14). That was not traced, and 0.3.1 was not compared.
- Three senders share a full link unequally. With 140 ms and 1% of loss, the least share was 5, 7, 8, 8 and 20% of the link, against 9, 12 and 25% with 0.3.1. So few runs do not establish a regression.

Not checked: TAP, TLS, DPDK, lanes with sparse traffic or rings, saturated CPUs of a packet thread, and more than one machine.
The corrections of TCP teardown and of stale fragments were only read. `shared_affinity` and `separate_vlans` had no packets of real processes that depend on them.

## Review of changed tests

| Test | Verdict |
|---|---|
| `UnreservedAddressTest`, deleted | **Weaker.** A forced release still reaches that state, and nothing else tested the guard. Both tests are restored in `OutdatedStoreTest`. |
| `InheritedPins.KeepTheInputForASuccessor` | **Weaker.** Its tuned burst stopped catching `forget_scanned_pins`. `KeepTheInputOfEveryUnsettledOutput` now has that mutation, and asserts the invariant itself. |
| `InheritedPins.Ring*`, `Retention.Router*` | Equal assertions, and they catch `omit_edit_scan` and `unlimited_wait_hops`. Nothing asserts that the burst overloads the routers, so `RouterThatWaitsForAPausedGateway*` could pass without edits. |
| `test_released_data.py` | Wider, but its unconditional `release _unknown` hides which data needs it. Without it, the stores of 0.2.1, 0.3.0 and 0.3.1 pass. The rebuilt store of 0.2.0 and the backups of 0.2 fail, which is a new manual step, and is in the changelog. For later backups it was already a step of the restore. |
| `ExpiryBoundTest`, `APortIsHeldAfterItsLastSession`, `EmptyRestartTest` | The late bounds grew by the documented slack. The early bounds are unchanged. |
| `DeadlineRefreshTest` | The same. A refresh may log 60 bytes for IPv6 and 136 for a load balancer, instead of two slots, and a new bound limits their frequency. |
| `AChallengeAck*`, `OnlyAResetNear*` | As strict, for the new rule: they also assert the intermediate state. |
| `SimultaneousOpenAndTupleReuse` | As strict. Its segments now have valid acknowledgment numbers. |
| `QueueReducesTheWindow*` | Stricter bound, but its delay now follows the window. A constant delay no longer counts as a queue, by design. |
| `LossWithStallsOfTheSender` | An expected failure became 20 passing seeds. The former search covered up to 100. |
| `ServesABurstOfSlices*` | **Weaker:** at least 32 slices per poll instead of 64. It bounds batching, not correctness. |
| `SmallMovesReserveLess*`, `AConsolidationRaises*`, `PlacementSpreads*` | They follow the new admission and placement. `MoveAdmissionTest` replaces the first, without its check that the granted rates sum to the limit. |
| `HedgedLog.SparseRecords*` | Replaced with the design. The new tests bound the lag, and the delay after a backup's loss. |
| `KnownBugEqualEndpointsOfTwoVlans*`, deleted | Fixed by the default. The simulator's NATs state `separate_vlans`, so only reconciler tests cover that default. |
| `DrainingSourceAbandonsNoHole`, `VisitsOnlyTheLinksWithTraffic`, `Level2ConnectionTest` | As strict. `SectionQueue`'s tests went with the class. |
