# GW-44: an aborted floating move blocked a restart in place

**Found by.** A model tester of crashes, from the source of 7ed4113.

**Symptom.** In the test fabric, a target without a controller still refused to save its state 15 s after the abort. The temporary
process of a restart in place stops the gateway after 30 s of that.

**Cause.** Only a controller's update or a new view ended the attraction.

**Fix.** An attraction does not count as a move once its lease has been over for two address lifetimes and it holds no frame.
From the source, one with held frames still blocks the handover, which would drop them uncounted.

**Cost.** None.

**Test.** `MovableAttachmentTest.ATargetThatMissedTheAbortOfAMoveRestartsInPlace`.
