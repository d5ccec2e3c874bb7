# MOV-924: a failed update kept holding a slow client's frames, and a move then reordered them (mostly fixed)

**Found by** a model tester of gateways, on real processes.

**How it showed.** A client with a backlog stopped reading in step 2 of an update, which timed out. None of its own frames passed until it read again. A move of its attachment then delivered one datagram of each fragmented flow 8 s late.

**Causes.** The gateway releases its held frames only after the answer to its [recall](FN-71-update-between-fragments.md), which was behind the unread egress in the same link. A move released them without that answer, before the recalled fragments.

**Fix.** The gateway requests the recall only once it has taken all egress that has arrived. A move waits for a pending answer.

**Cost.** Behind a backlog, the recall's round trip follows the backlog instead of overlapping it.

**What remains.** Egress that is still in flight at the request precedes the answer. If the client stops reading just then, and the update fails, its frames and a move of its attachment wait until it reads again.

| Not built | Why |
|---|---|
| Release the frames without the answer | The recalled fragments would arrive late, or be dropped. |
| The gateway buffers the egress before the answer | That buffer can be a whole backlog, which a handoff and a restart in place would have to carry. |
| The vswitch answers only when its link is empty | The gateway cannot tell whether it has answered, so a cancellation needs its own exchange, and a new feature level. |

**Tests.** Three tests of `CancelledDrainTest` fail without the fix, and its `KnownBugAClientThatStopsReadingDuringTheRecallStaysHeld` has the remainder. The finder's script held in two of two runs.
