# OPS-842: a dry run approves the drain of a disconnected gateway (open)

**Found by** a model tester of SEC-600's fix.

**Symptom.** `drain --dry-run` exits with 0 for a gateway that serves without a controller. The real drain fails for lanes, and had not ended after 100 s for a movable attachment.

**Cause** (inferred). The plan checks the targets of attachments' moves, but not that the source is reachable or that packet loss is allowed.

**State.** No fix was tried. `DisconnectedGatewayTest.KnownBugADryRunApprovesADrainThatWouldFail` is the expected failure.
