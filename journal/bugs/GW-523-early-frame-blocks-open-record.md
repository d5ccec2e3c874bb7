# GW-523: after an early frame, the open record was never answered

**Found by** a model tester of lanes.

**Symptom.** A client sent one frame before its open record. The record got no answer, and the connection stayed open, so the client never reconnected.

**Cause.** The dropped frame set the connection's error for `zinnia describe`, and any error made the lane ignore all later records, as after a refusal.

**Fix.** Only a refused connection's records are ignored. The first record ends the error of the early frames, which stay counted as drops.

**Cost.** None.

**Test.** `LaneTest.AnswersAnOpenRecordThatFollowsAFrame`.
