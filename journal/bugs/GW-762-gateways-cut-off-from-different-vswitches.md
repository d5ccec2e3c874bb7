# GW-762: a group in which each gateway is cut off from another vswitch loses those flows (open)

**Found by** a model's review of the history, from the manual. The simulator shows it.

**Cause.** A gateway withdraws only if another reaches more vswitches, so none does, and each drops the frames of the vswitch that it does not reach.

**Why no choice of routes helps.** The routers know no VNI or shard. Whichever gateways announce, each gets frames for a vswitch that it does not reach.

**Proposed fix.** Relay a lane's frames through another gateway, as a [detour](../../docs/detours.md) does through a switch. That is a new data path, and was not attempted. It cannot help if the gateways are cut off from each other too.

**Test.** `LanePartition.KnownBugCrossedCutsLoseTheFlowsOfVxlanLanes` is the expected failure.
