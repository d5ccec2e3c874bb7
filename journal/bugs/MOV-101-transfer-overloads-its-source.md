# MOV-101: a transfer overloads a busy shard (partly fixed)

**Found by** `scenarios/split-merge.yaml`, whose first split was unfinished after 51 s, and whose backlog reached 67 s.

## Causes

| Cause | Change |
|---|---|
| After 0.5 s of backlog, the source scanned 16 entries per packet, which kept the backlog growing until the copy had ended. | A turn has one step of 1,024 entries, and one more for each 125 us in the functions, up to ten. No timer remains. |
| Computing the buckets took over a quarter of the source's samples during a split. A variant of over 50 bytes passed through memory twice for each entry, and the erasure computed it twice. | `EntryScope` fits in a register, the scan prefetches, and the erasure works by slot. |
| The changes of each turn passed through a hash table. | The slot groups' dirty bits remove the duplicates. |
| A merge's target could find 1 MiB of the scan ahead of its packets. | The window is 128 KiB plus 32 MB/s times the measured commit delay. |
| Each expired NAT session had about eight serial cache misses. After a transfer, a session's two entries have different slots, so each refresh missed its prefetch. | Both are prefetched in batches. |
| **Open:** the scenario leaves one shard no idle time. | None |

The gains were not measured separately. The lab also reported no added delay for splits and merges, because their windows had no tenant.

Wrong guesses:

- That a vswitch with one shard is slower than an unsharded one. The scenario has a NAT, which `hot-firewall` lacks: five entries for each flow instead of one, and the held ports.
  A split moves 30 million entries, where the firewall's moves 5 million.
- One scanned entry per packet, by estimate 3% of a NAT's time. A saturated source pays for the copy of its changes until the cut-over, so the slower scan only prolongs the overload.
- A window that follows the path's round trip. It omits both commits, and on a loaded machine it left the source idle.

## Measurements

One run each on an otherwise idle 32-core AMD EPYC virtual machine, with fewer repetitions than the files have. The target is 5 s for each operation, and an added delay of at most
the control's plus 1 ms for the median operation and plus 8 ms for the worst.

| Scenario | Split, s | Merge, s | Delay | Verdict |
|---|---|---|---|---|
| `split-merge-firewall`: the firewall and traffic of `hot-firewall` | 3.65, 3.47, 3.58, 3.70 | 1.98, 2.03, 2.01, 2.06 | Median operation 2.44 ms against 1.19; worst 8.71 against 2.61 | No loss. The median misses by 0.25 ms. |
| `split-merge-light`: half of `split-merge` | 15.9 | 8.3 | Sampled: 9 ms in the split, 146 ms in the merge | None: stopped at 90 s, in its control window |
| `split-merge` | 57.6 | 40.6 | Sampled: 8.2 s in the split, 10.9 s in the merge, 16.8 s in the second split | None: stopped at 215 s, in the second split |

In `split-merge`, one shard just carried the load before the first split, with a worst delay of 11 to 38 ms in the sampled seconds. The first copy took 12 s at about 0.73M of 1.2M packets/s,
and its erasure 10 s. The backlog had drained 2 s after the split. No request was refused. The merge fell behind in its second transfer, and the second split started with 9 s of backlog.
A sender without backpressure would lose what exceeds its ingress queue.

One run of `hot-tenant` had a worst delay of 496 ms, against 32 to 83 ms in three runs before the scan's share depended on the functions' time. Its virtual CPUs waited 5 s for the host,
so the run does not show whether that share is the cause.

## What would close it

- Scan on a backup, which has the same slots and idle time, as a move's snapshot does.
- Copy to all targets in one scan, and erase once. A split into four now scans six times.
- Import a NAT session's two entries, its mapping and its port from one record.
- Refuse a merge whose result would be saturated. A split must stay allowed, because it is what relieves the shard.

## Tests

`BucketTransfer.QueuesFewEntriesForABusyTarget` fails without the window, with 1,086,146 bytes. `TransferPacer.*` bounds the source's share on a modelled thread, which omits the cost of the changes.
The simulator's processes take no time, so the open part has no expected-failure test.

`zinnia-simulator --transfers --seeds 630 --keep-going` ran 29,664 transfers with these changes, of which 26,235 committed, without a violation.

## Loss at the ingress queue

A model tester of suspected losses split a NAT at 80% of its rate, and 35,000 to 495,000 packets were dropped as `queue_full`. A transfer reported a move only around its cut-over, so the queues lacked a move's reserve during the copy and the erasure.

Both ends now report a move in every turn of those stages. While a queue of the slice has nearly filled its reserve, which also postpones a handoff, a turn with 125 us or more in the functions scans and erases nothing.
The cost is a longer transfer, and up to four times the queue's memory and delay.

Tests: `TransferReserve.TheIngressQueueHasItsReserveDuringTheCopy`, which lost 1,597 packets before, and `TransferPacer.AFullQueueLeavesTheTransferOnlyShortTurns`.

**A cost of the reserve,** found by a model tester of it. With a throttled copy and a standing backlog of 2.5 to 4 queue limits, the ingress queue counts as nearly full,
and seven moves of that shard in a row aborted. Nothing was lost, where the former programs dropped that backlog. That `HandoffGate::is_postponed` holds the handoff is
inferred. A throttled copy would not need the reserve.

## An abort instead of an overflow

**Cause.** The copy of changed entries cannot yield. If it alone saturated a shard, the transfer made no progress while the queue filled its reserve, and then overflowed.

**Fix.** An end aborts the transfer once all its turns have left input unread for 1.5 s beside a nearly full queue. It does so only if it kept up with its input earlier in the transfer:
a shard that was overloaded before loses packets anyway, and only the split relieves it. A target aborts only before it has the whole scan, because the source may later have cut over.

**Cost.** A shard within a few percent of its capacity may not be splittable until its load changes. The delays and durations above are unchanged.

**Tests.** `TransferPacer.AQueueThatStaysFullAbortsATransferThatHasSaturatedItsShard` and `TransferPacer.NoAbortIfYieldingSufficesOrTheTransferIsNotTheCause` test the rule alone. The simulator cannot saturate a thread.

**Still open: the cost of the reserve.** An attempt withheld the reserve from a transfer whose end has idle time beside a full queue. In the simulator, the move then committed in time,
but 307 to 2,475 packets were dropped that the reserve had kept. That is worse than an aborted move, so it was rejected.

With the abort, one split on real processes at 80% of a NAT's rate committed in 6.6 s without a drop. At 90%, the load alone caused drops, so no real run has shown the abort.

## A copy used up the extension of a full queue (fixed)

**Cause.** The inference above was right. A full queue gets an extension for further moves, and postpones them once their measured cost has used half of it. That cost is the highest drain rate since the last two
seconds without a move, less the actual rate. A copy reported a move in every turn, so the rate never fell, every variation counted as a pause, and the cost grew until the transfer ended.

**Fix.** A copy or an erasure keeps the reserve, but neither starts the extension nor counts against it. A move notice carries the lifetime of the last pause separately. Release 0.3.0 ignores that field, and its own notices count as pauses.

**Cost.** Two bytes in each notice. Without a move, a queue beside a copy holds four times its limit, as the manual says. It could hold five before.

**Test.** `QueueReserve.PermitsAMoveBesideABacklogDuringTheCopyOfASplit` fails without the fix. It was not run on real processes.
