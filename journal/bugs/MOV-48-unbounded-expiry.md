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

**Open.** A saturated primary can still be [deposed](../elections-under-overload.md).
