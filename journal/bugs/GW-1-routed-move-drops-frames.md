# GW-1: a routed stream attachment's move dropped frames

**Found by** a model tester of gateways.

**Symptom.** 105 to 117 of about 3,300 packets were lost in 40 planned moves, with no fault and no drop counter.

**Cause.** An ARP reply that arrived after the stop record moved the waiting frames to the routed interface's output, which a
stopped stream cannot take. The handoff passed on the neighbors without that output. A restart in place had its own, complete list.

**Fix.** Both use `Attachment::save_tenant_state`. The receiver also checks the records' lengths, which it had trusted.

**Cost.** None. A target of 7ed4113 ignores the output.

**Test.** `MovableAttachmentTest.AMoveKeepsFramesWhoseNeighborAnswersAfterTheStopRecord`.
