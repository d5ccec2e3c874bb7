# MOV-924: a failed update kept holding a slow client's frames, and a move then reordered them

**Found by** a model tester of gateways, on real processes.

**How it showed.** A client with a backlog stopped reading in step 2 of an update, which timed out. None of its own frames passed until it read again. A move of its attachment then delivered one datagram of each fragmented flow 8 s late.

**Causes.** The gateway releases its held frames only after the answer to its [recall](FN-71-update-between-fragments.md), which was behind the unread egress in the same link. A move released them without that answer, before the recalled fragments.

**Fix.** The gateway requests the recall only once it has taken all egress that has arrived. A move waits for a pending answer.

**Cost.** Behind a backlog, the recall's round trip follows the backlog instead of overlapping it.

**Second fix.** Egress that was still in flight at the request preceded the answer, so a client that stopped reading just then stayed held. After a cancellation, the gateway now searches the link's unread egress for the answer,
without consuming anything. It takes the fragments from there, and skips them when the cursor reaches them. A stale end marker is harmless, because the next recall waits for an empty link.

If the answer had fragments, a handoff and a restart in place still wait until the client has read up to them, because a successor would send them again. The client's frames pass meanwhile.
The search copies each unread record once, and runs only after a cancellation.

| Not built | Why |
|---|---|
| Release the frames without the answer | The recalled fragments would arrive late, or be dropped. |
| The gateway buffers the egress before the answer | That buffer can be a whole backlog, which a handoff and a restart in place would have to carry. |
| The vswitch answers only when its link is empty | The gateway cannot tell whether it has answered, so a cancellation needs its own exchange, and a new feature level. |

**Tests.** Three tests of `CancelledDrainTest` fail without the first fix, and the finder's script held in two of two runs. Three more fail without the second, which was not run on real processes.
