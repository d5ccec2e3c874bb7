# MOV-601: the controllers took a lane's uncommitted eviction as proof

**Found by** a model reviewer of bug classes, by reading. It was shown in the simulator, and not on real processes: a primary that is cut off from its
backups 1 ms before it evicts a lane reported the eviction, although no successor would have it.

**Cause.** `ReplicaStatus.links` had the session of the live link. `is_lane_evicted` takes zero as proof, and then ends a transfer's wait for that
lane, or removes it. A successor would still admit the lane, whose packets could then be dropped or overtake others (inferred).

**Fix.** A lane's link keeps its committed session in the status until the eviction has committed.

**Cost.** The controllers learn of an eviction one commit later.

**Test.** `LaneEvictionReport.WaitsForTheCommit` failed before the fix.
