# OPS-842: a dry run approved the drain of a disconnected gateway

**Found by** a model tester of SEC-600's fix.

**Symptom.** `drain --dry-run` exited with 0 for a gateway that serves without a controller. The real drain failed for lanes, and had not ended after 100 s for a movable attachment.

**Cause.** The plan checked the targets of attachments' moves, but not their source.

**Fix.** A dry run has a blocker for each attachment or lane of a disconnected gateway, unless the vswitch has evicted that lane, or packet loss is allowed and the neighboring primaries are connected. A real drain still gives the gateway time to connect.

**Cost.** A dry run fails during a gateway's brief disconnection.

**Test.** `DisconnectedGatewayTest.ADryRunRefusesADrainThatWouldFail`, which was the expected failure.
