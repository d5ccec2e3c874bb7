# GW-521: a drain steered flows to a suspected lane

**Found by** a model tester of lanes.

**Symptom.** A drain began while another gateway was paused. The drained lane's flows lost 106 to 200 packets.

**Cause.** `assign_states` moved the flows at once, and the eviction discarded the suspected lane's queue.

**Fix.** A draining lane stays active until every other active lane has answered a probe that was sent after the drain began, or is evicted.

The first fix waited only while a lane was suspected, so a lane that had failed but was not yet suspected still got the flows.
A lane that fails after its answer loses them as it would just after the drain.

**Cost.** One round trip in each drain, or the wait for the eviction.

**Test.** `LaneArbitration.DrainMovesNoFlowToASuspectedLane` and `DrainMovesNoFlowToALaneThatHasJustFailed`.
