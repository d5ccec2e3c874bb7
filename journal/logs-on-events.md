# Logs on events

Every message for a replica ran all of `Replica::run`, and each run of a primary polled both followers: 0.96 checks per packet of `thin_primary`, for 0.27 sends.
The log's own functions took 613 of the primary's 7,778 instructions per packet, and 252 of a backup's 963. The rest of a record's cost lay in streams, dispatch and prefetching.

Cells are instructions / data misses per packet, from `tests/benchmark/count_instructions.py`.

| Change | `thin_primary` | `thin_backup` |
|---|---|---|
| Before | 7,776 / 103.3 | 969 / 1.9 |
| `LogCursors` and `PendingRecord`. The simulator's digests stayed equal. | 7,778 / 105.2 | 963 / 1.6 |
| A work item per follower, stored headers and deferrals, one append for a record's headers, no output times, holes changed in place | 7,546 / 102.1† | 873 / 1.5† |
| One deferral check per follower, trivially copied `PendingRecord`s | 7,471 / 102.2 | 873 / 1.6 |

† This row and the one above include small changes of other layers, which were not separated. The log's own functions fell from 613 to 521 instructions, and from 252 to 208.

The flat records were expected to save 3 misses, and added 2: each changed link has a 40-byte entry with the cursors before and after the record. Their gain is the primary's, which [releases only those links](turns-on-events.md).

## Decisions

| Question | Choice | Reason |
|---|---|---|
| A work item per follower's stream? | No, the primary's one transmission item drives the shipper. | Hedging decides for both voters at once, and the deferred one needs only a comparison. |
| Apply and acknowledge in the message's handler? | No, in an item of the release stage. Not measured. | A backlogged backup would acknowledge each record, just when its primary is overloaded. The stage precedes the turns, so a commit waits for no other tenant's packets. |
| Link indexes in a pending record | With the link's serial | A later uncommitted checkpoint may renumber or reset the link. |
| A list of watched commit positions | A flag in the record | An undo removes it. |

`InlineQueue::data()` returned the storage, not the first element, and `std::span` took it for the latter. `find_outputs` then read committed records, which only a crash in a later revision showed. The method has another name now.

## The second backup of a thin vswitch

One firewall at 100 packets/s on real processes, with the voluntary context switches of all threads per second. Two alternating runs of 5 s each, on a loaded machine.

| The second backup gets the log | Primary | First backup | Second backup | Both gateways | Per packet |
|---|---|---|---|---|---|
| With each sparse record | 501, 510 | 107, 105 | 107, 105 | 538, 535 | 12.6, 12.6 |
| Every 200 ms, or when a commit is 1 ms late | 489, 483 | 105, 105 | 10, 10 | 538, 536 | 11.5, 11.4 |

The primary hardly gains, presumably because it read both acknowledgements in one wake-up.

**Cost.** A backup probes its primary when a steady stream stops, and the second one no longer gets one. In the simulator, the worst delay of a primary's crash at 200 to 500 packets/s rose from 7 to 11 ms to mostly 16 ms, which is also the figure at 50 packets/s.
The second backup lacks up to 200 ms of state if it is ever the only survivor. Checkpoints and the log of a successor are not deferred that long.

The first version deferred every voter that lacked under 4 KiB, at any load. That saved about 50 instructions per packet in `thin_primary` and 600 in `lone_primary`, but a loaded pair of switches could then lose its steady stream too.
The second applied below 1,000 packets/s on the switch, at any distance: with backups 380 ms away, an election then exceeded the liveness checker's 2 s.
The rule now also needs round trips under 1 ms. It uncovered [MOV-1750](bugs/MOV-1750-idle-primary-cut-off-from-its-backups.md).
