# MOV-18: concurrent moves of adjacent endpoints commit across a cut path

**Found by** a model tester of operations.

**How it showed.** A rebalance moved two adjacent vswitches to two sites that could not reach each other. Both moves committed, and the slice delivered nothing until the path healed.
Two concurrent drains did the same to an attachment and its vswitch.

**Cause.** Each handoff proved a path to its neighbor's former location. Only a whole-slice move ordered adjacent handoffs.

**Fix.** A move that changes a primary is armed, and an attachment's move starts, only while no neighbor may hand off to another switch. The transaction requires the neighbors' records unchanged.

**Cost.** Adjacent handoffs run in turn. A neighbor whose source has no majority or no controller connection is not waited for, because its move may never end.
The move then also proves a path to that neighbor's target (`Placement.neighbor_target_addresses`). An attachment's move waits in that case too.

**Tests.** The three `AdjacentMovesTest` cases fail without the fix, and so does `AdjacentMoves.TargetMustReachTheTargetOfADisconnectedNeighbor`.
That one checks the refusal of the second move; the outage itself would need both handoffs within a round trip.
`RollbackTest.FollowsADrainOfTheTarget` moved a vswitch beside an armed neighbor. Its set-up now disconnects that neighbor's source.
