# Splitting by cloning

**This is a design with a model. The programs still [transfer buckets through the primary's log](bucket-transfers.md).**

## Problem

A split costs a busy primary 580 to 700 ns per entry, where a move costs it 10, because each entry is scanned, logged and replicated on its way (MOV-101).
Pacing did not help. A split is needed when the primary has no time to spare.

## Design

The new shard's replicas join the source as learners, and copy everything from a backup, as in a move. One *fork* record in the source's log then gives
them their buckets. Each side later erases the other's entries through its own log. Rules F1 to F6 of [model/README.md](../model/README.md) state the protocol.

A fork differs from a handoff in that the source continues. That adds three rules, each of which the model needs:

- **A clone stops at the fork.** Otherwise the source's erasure reaches it.
- **The source keeps its log for the clones** although its own set no longer needs it. If it frees the log at the commit, a slow clone never forks, and one crash stops the new shard.
- **A clone empties its output queues.** It has copied outputs that the source has sent, and its own links have new offsets, so no receiver would recognize the duplicates.

## What the model shows

`model/fork.pml` searches 3.4M states without a violation, and finds one for each of eleven removed rules. A clone that starts on an uncommitted fork gives two owners.

Two predictions were wrong. A source that processes a packet behind the fork first fails durability, not ownership: it releases a packet whose entry it then erases.
A clone that follows beyond the fork first fails `is_state_exact`.

The model abstracts the source's set to one log with a discardable end, and lets a new primary continue at the receiver's offset. `replication.pml` and `retention.pml` cover those.
It omits forwarding and the redirect, which stay as in `shards.pml`, as well as several buckets, several new shards at once, and merges.
