# Transactions without a hot key

## Problem

Three replicas decide concurrently from caches that may be stale, a transaction's outcome may be
unknown, and hundreds of moves must not queue on one key. The choices below were reasoned, and
checked by tests against a fake store; no alternative was measured.

## Decisions

- **IDs come in blocks of 10,000** from one key. A counter written by each move would serialize all
  moves. Store revisions would be free, but they restart when the store is rebuilt. The cost is that
  IDs do not show order, so lists sort by creation time. Epochs, replica IDs and versions are
  counters in the vswitch's own record.
- **A move rewrites the record of each switch that it reserves capacity on.** Only moves to one
  target conflict. Without that write, `ConcurrentMovesCannotOvercommitATarget` fails.
- **Every request starts with a barrier.** Compare-and-swap validates a write, but not a refusal or
  an "unchanged", and a client that applies on one replica and moves on another would be told
  "unknown slice". The barrier is a write, since a watch on a prefix learns no other revisions. It
  also lets a minority say that nothing was changed.
- **A reported endpoint that the cache lacks is deleted only after a barrier**, and only if its ID is
  from this store generation and its switch is registered. Otherwise a stale cache or an emptied
  store would delete live state.
- **Each vswitch has a queue of moves**, and an operation joins all its queues in one transaction.
  The order is then the same in every queue, so two whole-slice moves that each copy everything
  before arming cannot deadlock.
- **Timeouts use a clock that skips this process's pauses.** One subtraction covers every timer. With
  it disabled, `CommitsAfterEveryControllerWasPausedWhileArmed` fails.

## A mistake

Views first listed the stored replica set while health described the set that had taken over. For
the milliseconds between a handoff and its record, a vswitch could be "protected" with no backups
listed. A test that waited for "protected" found it. Both now describe the serving set.

## CPU per move

A move should cost the same in any fleet, and does not quite. A 3 s profile during the consolidation of
20,000 switches showed no function that walks the fleet. Of the reconcilers' time, about a fifth was the
dispatcher, a sixth was searches in ordered maps, and an eighth was `malloc` for one small vector, in a heap
that the simulated switches share. Records, sessions, tasks and outboxes are now found by hash.

| Switches | Ordered maps, ms per move | Hash lookups |
|---|---|---|
| 200 | 1.00, 1.22, 1.32, 1.34 | 0.87, 0.92, 1.10, 1.11 |
| 2,000 | 1.71, 1.76, 1.81, 1.95 | 1.57, 1.58, 1.59, 1.77 |
| 20,000 | 2.52 | 2.17 |

Both versions ran at the same time on a loaded machine. The gain is 10 to 20% at every size, so the
searches were not the cause of the growth, as had been guessed. Most of the growth comes before 2,000 switches,
where the messages per move rise from 14 to 23 and then stay; their share of the time was not measured.

## Shared transactions

A planned move took four transactions after its start: armed, handoff, committed and cleanup. The steps of different
vswitches now share one transaction, which collects them while the previous shared one is in flight, for at most 10 ms.
A lone step is not delayed. A conflict fails all of them, and each is evaluated again.

In `move_cost_benchmark` with 200 switches, whose moves run in lockstep, transactions per move fell from 4.05 to 0.33.
The reconcilers' own time did not change (1.1 to 1.6 ms before, 1.3 to 1.7 ms after).

On real processes: 120 small vswitches on 12 switches, machines drained in turn, alternating runs under a load average
of 90. CPU times are of all three replicas over the whole run, of which about 6 s and 8 s are start-up.

| Drains | Their time, s: before, after | Controllers' CPU, s | etcd's CPU, s |
|---|---|---|---|
| 12 | 38.2, 20.4 | 46.6, 32.2 | 48.2, 34.5 |
| 6 | 18.2, 12.6 | 25.2, 21.8 | 26.4, 21.8 |
| 6 | 14.3, 13.5 | 20.9, 19.5 | 22.2, 21.5 |

Every pair improved, by 3 to 47%; the noise allows no better figure. In a profile afterwards, the reconciler's polls were
16% of a controller's time. About 40% went to views and JSON for the lab, which polls every slice and the operation.
