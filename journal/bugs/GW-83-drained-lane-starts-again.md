# GW-83: a drained lane started again, and was then removed

**How it showed.** With two lanes, one gateway was paused and the other drained. The drain said "safe to stop", and about 700 packets were lost at 2,500 packets/s.

**Cause.** The draining lane reported success without any sign of life from the other. The vswitch then evicted the paused lane and activated the drained one, while the controller's removal of that was in flight.

**Fix.** A lane finishes its drain only when its last marker is released, so every other admitted lane has confirmed it. It then ends its session, and opens none until the drain is aborted.
The report therefore stays true, and the lane justifies no eviction.
That alone lost packets in seed 1500 of the simulator: a cancellation made a shard activate the session that had just ended. A shard now activates an idle session only once its lane reports the new group.

**Cost.** A drain waits for one more round trip, or for the eviction of a silent lane. If the remaining lanes fail, a drained one returns only through a controller.

**Tests.** `Lanes.DrainDoesNotRelyOnAPausedLane` and `Lanes.DrainedLaneNeitherStartsAgainNorJustifiesAnEviction` fail without the fix,
and `Lanes.CancelledDrainActivatesNoSessionThatHasEnded` without its second part.

**A false count after that fix.** A drained lane ended its session before a delayed acknowledgement was due, so the vswitch counted 1 to 3 delivered packets as `link_reset`.
It now acknowledges first. `LaneTest.AcknowledgesItsDeliveredEgressWhenItsSessionEnds` fails without that.
