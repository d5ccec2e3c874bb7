# RST-58: no quorum after all controllers restart with many slices

**How it showed.** In `many-slices`, with 2,000 slices, no stable quorum returned within 90 s. Event loops stalled for 8 to 15 s.

**Cause.** A restart of all controllers raises the store's generation, so every record is confirmed again. Each attachment took its own transaction, each transaction in
flight its own connection to etcd, and nothing limited their number. After 200 ms the other ranks submitted the same steps. Without TLS, one controller had 4,842 open
descriptors, and the cluster still recovered in 11 s. With TLS each connection also costs a handshake on the event loop, and a transaction that times out is repeated on a new
connection. That last step is inferred from the source and from the difference between the two runs.

The first guess, quadratic work in the reconciler, explained the slow creation and drain but not the collapse.

**Fix.** Queues are bounded, and no step scans all slices.

| Was | Is |
|---|---|
| Unlimited transactions in flight | A window of 512 steps, of which an unshared transaction takes 16. Attachments share transactions, as vswitches did. |
| A poll evaluated every dirty record and request, and built every update | Each of the three has a budget of 10,000 record reads. A message has at most 64 updates of a kind. |
| Concurrent views ran back to back | One per turn of the loop |
| Each placement summed every vswitch of every candidate | `FleetTotals`, which the reconciler's tests compare with a recomputation in every poll |
| Each `apply` parsed every attachment, and scanned every report for the slice's name | Indexes (`claim_keys.h`) |
| The view of each unconfirmed vswitch read every switch | `FleetTotals` keeps the unreachable ones. |
| On a switch, each path proof woke every replica that watches the peer: about 15 ms of CPU per move | No wake-up. Nothing used it. |
| A read of the store took 512 pages, and etcd counts the remaining keys for each | Pages of 256 keys if the database is small |
| Handshakes ran oldest first, for clients that had given up (54,492 of them with 2,000 switches on starved CPUs), and evictions queued behind them | Newest first, closed ones are skipped, and an eviction is immediate. |
| A Hello that needed over 5 s closed its connection | Any input keeps it open. |
| A lease renewal waited for the previous response | It does not. |

The budget counts reads, not steps or time: an expensive step counts for more, and the simulator stays deterministic.

**Measured** once each on real processes without TLS or traffic, on a machine with a load average of 25 to 50, so the times are upper bounds.

| 2,000 slices | 558fa266 | With the window |
|---|---|---|
| Store revisions until all is confirmed | 4,033 | 71 |
| Most open descriptors of a controller | 4,842 | 42 |

`many-slices` then passed, and accepted a move 13 s after the restart, before the change of the pages.

**Limits.** A view of all slices, a plan, a switch's report and the load of the store were still linear after this first fix, and each ran in one turn. `apply` therefore refuses growth beyond
16,384 vswitches and attachments, or 128 MiB of specifications. The first choice was 32,768. At that size the cluster recovered in 80 s, but load reports and the attachment monitor took half
a core, a status took 1 s, and presence lapsed repeatedly. At the present limits, on the same loaded machine, 5,461 slices recovered in 21 s without a lapse. 480 slices of 4,096 rules,
nearly 128 MiB, recovered in 67 s and lost no connection, but presence lapsed a few times; 230 of them took 28 s without a lapse.

**Cost.** A step of an attachment can wait up to 10 ms for another shared transaction. Each load report updates the totals of its vswitches.

**Tests.** `test_restart_confirms_the_slices_in_few_transactions` (616 revisions for 300 slices at 558fa266) and `test_no_handshake_is_computed_for_a_client_that_has_disconnected`
fail at 558fa266. `ManySlicesTest` asserts the counts of reads, transactions and updates, and was seen to fail with the window, the budget or the totals removed; `ClaimKeys` and `EventLoopLongTasks` cover the rest.

## The remaining long turns

| Was one turn | Is |
|---|---|
| JSON, base64 and checksums of the store's pages and watch events | `ReaderThread`. The lease is still renewed on the event loop, so a hung controller still loses its presence. |
| Parsing a snapshot, once for the event log and once for the reconciler | `StoreFeed` parses it once, 1 MiB or 1,024 records per turn, into a staged cache. Another thread frees the former cache. |
| `GenerationMonitor` parsed the whole store again after each rebuild | It parses only vswitches, attachments and deletions. |
| 4 MiB of configurations per connection | Copied bytes count against the budget, and a message is full at 512 KiB. |
| Lists, the status, metrics and the attachment monitor. The status compared all VXLAN claims of one address pairwise. | `ViewBuilder`s within the budget. Claims are compared in batches, through their index. |
| The planner, up to 7 s | A `BackgroundJob` above 256 switches and vswitches. A change of the fleet record discards the plan. |

Restarts of all three controllers on real processes, at a load average of 50 to 80:

| Cluster | Build | Runs | Presence lapses | Longest stall |
|---|---|---|---|---|
| 480 slices of 4,096 rules (a database of 206 MiB) | 8e885e3a | 1 | 3 | 5.5 s |
| | Without the third and fourth row | 3 | 2, 2, 3 | 3.3, 2.0, 5.4 s |
| | All rows | 1 | 0 | 0.23 s between two polls |
| 5,461 slices, the limit of endpoints | Without the third and fourth row | 1 | 0 | 1.1 s |

Except where noted, a stall is the latency of a request that needs several turns.

**A wrong guess.** The stall that remained came 5 to 10 s after the load, and was blamed on the configurations. One run with only that change had no lapse, by luck of timing.
The profile of the stall showed `FirewallRule::_InternalParse`, which no distribution calls, and so led to the monitor.

**Still linear in one turn,** in the number of records but not in their bytes: marking a loaded snapshot dirty, collecting the planner's input, and one switch's report. The limit of endpoints bounds them.

**Cost.** Three more threads. A large plan is noticed up to 10 ms after it is ready. The entries of a long list can be from different moments.

**Tests.** `StoreFeedTest`, `BackgroundPlanTest`, `ManySlicesTest.ViewsOfTheWholeClusterTakeBoundedTurns` and `GenerationMonitorTest.RecordsOfSlicesAreNotParsed`.
