# The clients' record at feature level 3

A model tester that had written none of the code recorded every packet that clients sent and received while processes failed. It then wrote the fixes of FN-52, FN-54 and FN-55, which nobody else has reviewed.

Each run had three controllers and 15 switches as processes on one machine with a load average of 20 to 100, so the failure timeout was 60 or 100 ms. The traffic was IPv4 UDP over stream attachments,
at up to about 40,000 packets/s. Only the runs after FN-54 gave each switch its own monotonic clock. The scripts are not in this repository.

## Promises and checks

| Promise | Source | The record must show |
|---|---|---|
| No released state is lost | P1 | Every delivered flow has its entries and one translation. Each meter lies between the delivered and the sent packets. |
| No loss, duplicate or reordering | P1, P2 | Only a gateway's crash or a takeover excuses a loss, and only of packets sent before the new link started. A partition excuses none. |
| One writer, and a minority refuses moves | P3 | One primary per term, no stale read, equal event logs, and status 503 from a minority |
| Isolation | P4 | Each packet arrives at its own slice and port, with its payload, checksums and TTL. |
| A move commits or aborts | P5 | Every operation ends, and keeps its outcome. Neighbors' configurations were not compared. |
| A fault costs a failover | [Guarantees](../docs/guarantees.md) | No stall over 2.5 s beyond a partition or a fixed gateway's fault, and protection within 20 s |
| Control records are invisible | [Time records](arrival-times-in-the-stream.md) | No unknown frame. A fixed attachment's packet and byte counters equal the client's. A vswitch's bytes equal its packets times the frame size. |
| A wait is no burst | [Functions](../docs/functions.md#packets-that-wait) | No drop at policers with 1.3 to 1.5 times the rate and a burst of about a second of traffic, after waits of 3.5 s or more |
| Flows survive a wait, and idle ones expire | The same | A steady flow's entry with a timeout of 2 s has counted every packet. Idle entries are gone after 5.7 s, with and without traffic, also on rings and beside idle ports. |
| A router survives the loss of its primary and a gateway | [Routers](../docs/replication.md#routers) | No loss after 12 s. Other traffic continues, except at a port of an overloaded router. |
| An update drains its links | [Updates](../docs/updates.md#ending-a-link) | No loss when a vswitch is inserted or removed, or a gateway changes |
| A move proves its capacity, and a repair is local first | [Failover](../docs/failover.md) | A narrow path aborts without loss, and a wide one commits. A second crash 6 s into a repair loses nothing. |

## Runs

The suite has 15 runs with chains, stars, branches, rings and parallel links. The moves, updates and faults below are those of its seven random runs.

| Build | Packets | Moves | Updates | Faults | Result |
|---|---|---|---|---|---|
| 008b6af8, seed 1 | 2,031,344 | 1,684 | 849 | 74 | No violation |
| 008b6af8, seed 2 | 1,739,495 | 1,808 | 850 | 73 | One router's port waited 12 s after a burst and a double fault. The manual permits that, and the checker now does. |
| With FN-54 and separate clocks, seed 1 | 1,992,087 | 1,764 | 863 | 70 | No violation |

None of them lost a packet. Fourteen earlier random runs had 8.1M packets and 134 faults, and lost 869 packets, all in gateway takeovers. Other runs found:

| Bug | State |
|---|---|
| [FN-52](bugs/FN-52-paused-gateway-at-a-shared-policer.md): a paused gateway's backlog was a burst at a shared policer | Fixed |
| [FN-53](bugs/FN-53-watermark-ignores-ring-transit.md): a flow expires behind one saturated link of a ring | Open |
| [FN-54](bugs/FN-54-time-records-on-the-machine-clock.md): a vswitch's time records used its machine's clock | Fixed. The simulator showed it; processes with one clock cannot. |
| [FN-55](bugs/FN-55-slow-restart-looks-like-a-burst.md): a slow restart in place was a burst | Fixed. The suite's burst is too large to show it. |

**Not explained.** One run of 9e61718a without faults stalled for up to 4 s, aborted a move with "the source did not hand off in time", and did not finish a consolidation in 45 s. It lost nothing.
Its tunnels passed one proxy thread, which may have been saturated. Two similar runs with the proxy and one without it did not show that.

## The checker can fail

| Input | Reported |
|---|---|
| 558fa266, a gateway's restart and moves with a backlog | 2,165 policer drops, and early expiry in all three vswitches |
| 558fa266, a router's primary and a gateway cut off for 12 s | 71 packets lost |
| Updates with `allow_packet_loss`, a real burst, and flows that really idle | 1,152 packets lost, and eight entries expired |

## Review of changed tests

The mutations named here were run. The other verdicts come from reading the changes.

| Test | Verdict |
|---|---|
| `BlockedEgressTest.*` | A different assertion, as FN-3 requires: room at a limit instead of a flow count. All three fail without reclaiming. The count is capped at 100, so they miss up to ten excess admissions. |
| `InheritedPins.*` | Both fail without the scan, and one with `forget_scanned_pins`. **Narrower:** they run only at level 2, although an overloaded router logs edits at level 3 too. The ring's successor is now local. |
| `Redelivery.*`, the routing loops, `Retention.RouterThatWaitsForAPausedGateway...` | Unchanged assertions at level 2. Redelivery exists only there; the others are narrower in the same way. |
| `DistantBackupsKnownBug` | Stricter as a promise, since the worst of three seeds must meet 2 s. It no longer reports a fix of one seed. They took 2.46, 2.60 and 2.44 s, so no seed is chosen to fail. |
| `RouterWithSilentGateway`, `RouterBehindAVSwitch`, the former `RedeliveryKnownBug`, three `IdleTimeoutTest`s | Stricter, with the same workloads |
| `LinkReceiverTest.SkipCounts...`, `DelayedReleaseTest`, the log fuzzer, `follow_every_handoff_sender` | As strict |
| `RepairProgress.TakesALocalBackup...` | Stricter. Its set-up may now take 10 s instead of 5 s, which the repair's limit of 5 s does not include. |
| `LossyBackupOfABusySlice` | Stricter: higher rates, no loss and no skip, on four chosen seeds |
| `PermitsMovesAfterABurstHasFilledItsReserve` | Additional. The former test remains as `ExtendsAFullReserveForAMove`. |
| `LinkClosure.*`, `LinkDrain`, `test_inserting_and_removing_a_vswitch` | As strict, new, and stricter |
| `WitnessTest.NeighborsOfAnUncommitted...`, `survivor_test.cc` | As strict. `allows_packet_loss` keeps their updates inside the fault. |
