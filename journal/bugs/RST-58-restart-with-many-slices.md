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

**Limits.** A view of all slices, a plan, a switch's report and the load of the store are still linear, and each runs in one turn. `apply` therefore refuses growth beyond
16,384 vswitches and attachments, or 128 MiB of specifications. The first choice was 32,768. At that size the cluster recovered in 80 s, but load reports and the attachment monitor took half
a core, a status took 1 s, and presence lapsed repeatedly. At the present limits, on the same loaded machine, 5,461 slices recovered in 21 s without a lapse. 480 slices of 4,096 rules,
nearly 128 MiB, recovered in 67 s and lost no connection, but presence lapsed a few times; 230 of them took 28 s without a lapse. Parsing the store outside the event loop would be the next step.

**Cost.** A step of an attachment can wait up to 10 ms for another shared transaction. Each load report updates the totals of its vswitches.

**Tests.** `test_restart_confirms_the_slices_in_few_transactions` (616 revisions for 300 slices at 558fa266) and `test_no_handshake_is_computed_for_a_client_that_has_disconnected`
fail at 558fa266. `ManySlicesTest` asserts the counts of reads, transactions and updates, and was seen to fail with the window, the budget or the totals removed; `ClaimKeys` and `EventLoopLongTasks` cover the rest.
