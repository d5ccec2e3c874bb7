# MOV-48: one turn repays the whole sweep debt

**How it showed.** Every busy move stalled for 2 to 8 ms, 250 ms after its handoff. An overloaded NAT stalled its switch for seconds,
and dropped millions of packets as `table_full` with a fifth of its limit live.

**Cause.** The expiry clock both paced the sweep and selected its entries. While it was held, insertions added to a debt without
a bound, which the next turn repaid. While it lagged, the tables grew with the backlog's age.

**Fix.** The real clock paces the sweep, and a turn inherits the debt of at most two steps. A function at a limit runs up to 16 steps
per batch that delete overdue entries. No entry stays overdue for more than two million insertions.

**Cost.** At a limit, a flow whose packets have waited beyond its timeout can lose its entry to a new flow.
[The design's entry](../arrival-times-in-the-stream.md#overload) has the measurements.

**Tests.** `ExpiryTest.NoTurnAfterAMoveDeletesManyEntries` deleted 5,716 entries at once without the fix. `ReclaimTest` failed for all
three limits. `StateStoreTest.AHeldWatermarkKeepsABoundedNumberOfOverdueEntries` covers the growth.

## The elections that remained

**How it showed.** `nat-overload.yaml` still had 0 to 21 elections.

**Cause.** Two pieces of work were outside the turn's limit of 1 ms, and began suddenly, so the failure timeout had not adapted. The sweep repaid a whole turn's insertions
after that turn, and twice as many as intended: up to 12 ms. A path's window grew to megabytes, which the primary then read in one batch: up to 11 ms.

**Fix.** Each batch first repays the debt of the one before, within the turn's time, and a step is credited with what it deleted. A window has room for 2 MiB of queue.
[The trace](../elections-under-overload.md) has the figures.

**Cost.** One comparison per table and batch.

**Tests.** Without the fix, `OverloadTest.ASweepThatStartsUnderABacklogCausesNoElection` has an election, `TheSweepCountsTowardTheTimeOfATurn` a turn of 30 ms, and
`InteractiveControlTest.ABusyReceiverOnAShortPathGetsABoundedQueue` a window of 64 MiB. Two more tests replace a saturated primary that pauses or loses datagrams.
