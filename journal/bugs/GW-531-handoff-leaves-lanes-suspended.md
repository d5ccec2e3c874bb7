# GW-531: a repair left a port's lanes suspended

**Found by** a model tester of earlier leads.

**Symptom.** The paths to all lanes healed while a handoff of backups committed. No packet left the port again.

**Cause.** Only the end of a poll lifted the suspension of the links. A handoff that keeps the primary keeps the links, but starts a `LaneArbiter` without the poll.

**Fix.** Each run of the arbiter resumes the links of a port that has no poll.

**Cost.** One lookup for each lane in each run of the arbiter.

**Test.** `LaneArbitration.HandoffDuringAPollLeavesNoLaneSuspended`.
