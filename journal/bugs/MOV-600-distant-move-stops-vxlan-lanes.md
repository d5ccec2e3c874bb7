# MOV-600: a move to over 100 ms from VXLAN lanes stopped the slice

**Found by** a model tester of clients. A slice with VXLAN `all_active` attachments moved to a switch 160 ms away. The move committed, and no
packet was delivered afterwards. At 110 ms, 5 of 8 flows stalled. At 40, 80 and 94 ms nothing was lost. Health blamed the path.

**Cause.** A lease ended 300 ms after the append of the latest committed record, whatever the round trips. A lane that awaited a lease also sent only one request in each round trip, which aged that record further.

**Fix.** The lease grows with the round trips to the lane and to the nearest backup. A successor may be near the gateways and cannot know those, so the extension is in the logged lane map:
a primary grants it only after its commit, and lowers it only after the longer leases have ended. Every eviction waits for it. A lane reports every 50 ms at any distance.

Aborting the move in the path check was rejected: a failover, a repair, the first placement and a longer route would still stop the slice.

**Cost.** `LaneMap.Lane.lease_extension_ms`, from feature level 4, because an earlier release would evict too soon. An eviction at a distant vswitch waits for the longer lease.

**Tests.** `DistantVSwitch.*`, with 180 ms. Without the fix, packets waited 512 ms with near backups, and none passed with distant ones. `SuccessorEvictsNoLaneBeforeAnExtendedLeaseEnds` fails if a successor ignores the logged extension.
