# GW-521: a drain steered flows to a suspected lane

**Found by** a model tester of lanes.

**Symptom.** A drain began while another gateway was paused. The drained lane's flows lost 106 to 200 packets.

**Cause.** `assign_states` moved the flows at once, and the eviction discarded the suspected lane's queue.

**Fix.** A draining lane stays active while another active lane is suspected.

**Open:** a lane that has failed but is not yet suspected still gets the flows. That needs an eviction to steer untransmitted packets again.

**Cost.** The drain waits for the eviction or the end of the suspicion.

**Test.** `LaneArbitration.DrainMovesNoFlowToASuspectedLane`.
