# MOV-19: concurrent drains move an attachment and its vswitch across a cut path

**Found by** a model tester of operations.

**How it showed.** A standby could not reach one site. Two drains moved the attachments to that standby and the vswitches to that site, and 3 to 6 of 8 slices delivered nothing until the path healed.

**Cause and fix.** As for [MOV-18](MOV-18-adjacent-moves-cross-a-cut-path.md). In one run with the fix, 20 rounds of drains lost none of 3.1 million packets.

**Cost.** A request to move an attachment waits for its vswitch's handoff, and fails if that outlasts the request's 3 s.

**Tests.** `AdjacentMovesTest.VSwitchWaitsForAnAttachmentsMoveOnlyWhileItsGatewayIsConnected` and `DrainMovesAnAttachmentAfterItsVSwitchsHandoff` fail without the fix.
