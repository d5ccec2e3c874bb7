# Splits and merges in the controller

## Problem

The data plane transfers some buckets between two shards ([bucket-transfers.md](bucket-transfers.md)). An operator wants a number of shards, with a dry run, a cancellation
and a record, beside moves, updates, failovers of controllers and restores. The alternatives below were rejected by reasoning, and none was built.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What a split does | It leaves all shards with equally many buckets, by the fewest bucket moves. From 3 to 4 shards that is three transfers. | Halving one shard is one transfer. But 3 shards then have 50%, 25% and 25%, so the busiest gains nothing. |
| Which shard a merge removes | The last, so indexes stay consecutive and names predictable. Targets fill from the lowest index and sources empty from the highest, so an abort leaves no gap either. | Any shard. Its only use would be to vacate a switch, which a move does. |
| The record | One `MoveRecord` for the whole change. History, cancellation, events, progress, the dashboard and the lab's triggers apply unchanged. | A record type of its own, or one move for each transfer |
| Where the transfer is stored | In the shard map, whose version rises with each phase. Each such write also raises the placement version of every shard, so the outlines and the check for an outdated Hello cover it. | In the slice's record beside the map, as first planned. A restore would lose it. |
| An abort after some transfers | They stay. Every map between two transfers is valid. | A rollback needs the same shards that have just failed. |
| `apply` | It stores the limits. A rule then moves the count into them, as an ordinary operation. A running vswitch first becomes a group of one. | Starting the split in the same transaction: a failed one would still need that rule. |
| Updates during a transfer | Only a change of links waits. | Holding every update, as first planned. A transfer that has cut over waits for a lost gateway, and only an update replaces that. |
| Removing an emptied shard | It reports that its links are empty. | `LinkCloser` stops the whole input of the neighbors. |
| A scan of `flows` | The cursor holds 10 bits of the map's `steering_version`, and the scan fails when they change. | Continuing would omit the flows that moved to a shard that it has passed. |

## Restores

The controller splits by itself, so a backup is outdated without any `apply`. Waiting for one, as for a changed specification, would stop the repairs of every busy tenant.
Worse, that `apply` would mark the slice as known, and the shards that the store lacks would be deleted. It now fails until the map is adopted.

No transfer copies before every shard has committed it. A majority of any one shard therefore shows the last transfer that can have changed an owner.
If that map has a transfer, both its ends must report, because the lost writes may have recorded the cut-over. Sending the former owners under a higher version would turn the senders back.

The adopted map is never sent as it was. The next lost version may be known to one silent switch, so adoption takes a step that is compatible with it:

| Reported map | Adopted as |
|---|---|
| Preparing, or no transfer | Without the transfer and without empty shards |
| Copying, armed or aborting | Redirecting if an end has cut over, and otherwise aborting |
| Redirecting or finishing | The same phase |

An emptied shard is deleted only after the others have committed the end of its transfer. Otherwise a restore could wait for the report of a deleted shard.

`ReshardingRestoreTest` takes a backup at three points and loses from 0 to 27 later versions, on fake switches.

## First runs on real processes

One run each, on a machine with about twice as many runnable threads as cores, so the delays mean nothing.

| Scenario | Result |
|---|---|
| `split-faults` | All 72 splits and 72 merges committed under 144 faults and 50 lane drains. None of 9.3M packets was lost, duplicated or reordered. |
| `split-merge` | Stopped. The vswitch already fell behind before the split, at about 0.95M packets/s. During the copy it delivered 0.1 to 0.4M, and the split had not ended after 215 s. |
