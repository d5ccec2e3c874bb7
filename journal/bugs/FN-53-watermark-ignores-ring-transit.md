# FN-53: a flow expires while its packets wait before the router that closes a ring (open)

**How it showed.** Three routers form a ring, and r0 closes the cycle. Flows from r2 through r0 to r1 waited 6 s behind a burst on the link from r2 to r0. Their entries at r1, with a timeout of 2 s, were deleted
and created again. No packet was lost at that meter; a NAT would have chosen a new mapping. Flows that start at r0 or r1 keep their entries.

**Cause.** Watermarks on a cycle would wait for each other, so `WatermarkTracker::get_output_watermark` ignores r0's ring inputs for its ring outputs. The reverse direction of the ring still tells r1 about a silent gateway
or router, but not about packets that r2 has sent and r0 has not read. This is a remainder of [FN-3 and FN-43](../arrival-times-in-the-stream.md).

**Not built.**

| Option | Objection |
|---|---|
| r0 holds its watermark at the arrival of the last packet from the ring | It needs a timer to end, and merged input is not in order of arrival. |
| A second watermark that includes one passage through a closing router | A new field in the link's messages, and one more for each further ring on a path. |

**Test.** `RingWatermarkKnownBug.KeepsAFlowThatWaitsBeforeTheClosingRouter` is the expected failure.
