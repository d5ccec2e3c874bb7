# The controller's scale

## Problem

With the 2,000 slices of `many-slices` on 32 idle cores, creation took 33 s (target 20), and a drain of 1,030 moves about 12 s (target 5).
The lab then needed over 30 s for its report.

The runs below shared their machine with compilers, so their times show directions only. The profiles are samples of one controller's event loop during the drain.

| | Before, load average 60 to 70 | After the first four changes, load average 35 to 40 |
|---|---|---|
| `creation_s` | 49.4 | 8.0 |
| `safe_to_stop_s` | 27.1 | 5.3 |
| From the restart of all controllers to the next move, s | 6.6 | 6.8 |
| `move_max` and `control_max`, ms | 302 and 27 | 22 and 10 |

## Changes

| Change | Evidence | Gain by itself |
|---|---|---|
| The lab reads one list to see which slices are protected. | It sent one request for each slice. | 12 of 43 s in an earlier run. This shortens the measurement, not the product's work. |
| The lab applies up to 8 slices concurrently. | An `apply` waits for two writes in sequence: a barrier and its own. | 4 ms for each slice, where it was 14 to 17 ms under a higher load. This too is a change of the client. |
| A switch runs up to 32 small moves. | Every move of a drain includes the drained switch, so 8 ran at a time, and the event loop was 37% busy. | All of the drain's gain in the table. The loop was then 64% busy. |
| A statistics request reads a switch's identity. | It built the view of each holding switch, which lists all its vswitches. | Not measured. |
| A delay summary skips other tenants' streams. | It was 99% of the lab's time after the last probe: each tenant visited every stream. | The report no longer visits each stream once for each tenant. |
| The dispatcher rejects a deferred move before it computes its cost. | `compute_move_cost` was 7% of the loop. | At most that. |
| `make_key` uses no format string. | 7% of the loop | At most that. |
| A load report is parsed into an arena and not copied; [reverted](#reverted-load-reports-in-an-arena). | The copy and the destructors were 10% of the loop with 4,000 slices. | At most that. |
| `FleetTotals` skips a vswitch whose record and demand are unchanged. | Updating its members was 10% of the loop with 4,000 slices. | At most that. |
| An attachment's view reads no reports unless a gateway is unconfirmed. | 6% of the loop | At most that. |

A move is small if its vswitch has fewer than 4,096 entries and 500 packets/s. It reserves 1/32 of its switches' snapshot bandwidth, and any other move an eighth, so the
total is unchanged. The lightest tenant of `peak-drain` sends about 1,500 packets/s, so that scenario keeps 8 moves. The thresholds were chosen, not tuned.

## Wrong guesses

- **"The final phase is slow because of the statistics requests."** It was the report.
- **"The work of a move grows with the slices."** The profile shows no such function. What grows is periodic: load reports, the sampling of attachments every 500 ms,
  and the lab's lists of all slices. Together they were over half of the loop before these changes, and they delay each step of a move.
- **"Concurrent creations commit concurrently."** Those that share a gateway do not: each rewrites the gateway's record, which keeps two slices from claiming one address.
  Concurrency only overlaps the barriers and the HTTP requests. Creations on different gateways do not count each other's replicas, so the lab stays serial below 32 slices for each node.

## Not done

- **A barrier without a write.** `ReadBarrier` gives the guarantee that a request needs: the cache holds every write that committed before the request arrived. It would halve the writes of
  a serial `apply`. The barrier belongs to the reconciler's core, which learns revisions only from watch events, so the simulated store and its fault tests would have to change with it.
- **A concurrent `zinnia apply`.** It sends its files in order and stops at the first refusal, and a later slice may need an address that an earlier one releases. It remains serial,
  so it is slower than `creation_s` suggests. Concurrent `PUT` requests get the lab's rate.
- **Cheaper JSON.** A third of a slice list's formatting is a second pass that removes refused values of specifications, which a list does not contain. It runs off the event loop.
- **`nightly`** was not profiled. Its 1,839 moves took 45 s before these changes (target 30).

## An overloaded machine

At a load average of 110, `many-slices-4000` created its slices, and then collapsed: packet threads ran for 27 s and waited 154 s for a core, delays grew to a minute, and control
connections timed out. The drain of a site with 800 slices behaved alike. Neither run says anything about the controller's scale.

With 1,000 packets/s and 40,000 flows, 4,000 slices passed at a load average of 80 to 105: creation took 48 s, the drain of 2,064 moves 87 s, and every slice was protected 30 s after the restart.
Each event loop got 28% of a core, and views and load reports still took two thirds of that. They grow with the slices, so they are the next suspect if 4,000 slices take more than 2.5 times as long as 2,000.

## Reverted: load reports in an arena

Parsing each envelope into a protobuf arena saved the copy of its load report. Under the thread sanitizer, the controller then crashed in `ThreadSafeArena::SpaceAllocated` and in Asio's thread-local storage.
We suspect a mismatch between the instrumented headers and Debian's library, but did not trace it, so the copy is back. The final benchmarks ran with the arena.
