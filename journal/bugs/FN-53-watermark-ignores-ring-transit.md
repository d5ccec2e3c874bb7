# FN-53: a flow expired while its packets waited before the router that closes a ring (fixed)

**How it showed.** Three routers form a ring, and r0 closes the cycle. Flows from r2 through r0 to r1 waited 6 s behind a burst on the link from r2 to r0. Their entries at r1, with a timeout of 2 s, were deleted
and created again. No packet was lost at that meter; a NAT would have chosen a new mapping. Flows that start at r0 or r1 kept their entries.

**Cause.** Watermarks on a cycle would wait for each other, so r0 ignored its ring inputs for its ring outputs. This was a remainder of [FN-3 and FN-43](../arrival-times-in-the-stream.md).

**Fix.** A report carries a partial watermark for each number of passages through a closing vswitch. That vswitch derives number k of its outputs from number k - 1 of its ring inputs, so nothing waits for itself.
The complete watermark covers as many passages as the slice has closing ports, up to 64. A packet with more is in a routing loop. Queries count their passages too, and so do not circulate.

| Rejected by reasoning | Objection |
|---|---|
| r0 holds its watermark at the arrival of the last packet from the ring | It needs a timer to end, and merged input is not in order of arrival. |
| One watermark with a hop count, as in distance-vector routing | A circulating value hides a true one just above it, and both are discarded at the limit. |

**Cost.** In a slice with a ring, a query can get one report for each partial watermark, and expired entries are deleted later by those circuits. Other slices add 8 bytes to each query.

**Tests.** `RingWatermark.KeepsAFlowThatWaitsBeforeTheClosingRouter` was the expected failure. `DeletesTheEntriesOfAnIdleRing` requires that the watermarks still advance.
