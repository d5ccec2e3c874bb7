# OPS-59: a client that stopped reading made the other attachment look down

**Fixed.** A model tester of connectors found it. 7ed4113 has it too. The fix caused OPS-71, which is fixed too.

**Symptom.** The client of `wan` stopped reading. All 3,019 packets from `wan` still reached `lan`, but a trace ended in `attachment_down`,
`attachment_ready` was 0 for `lan`, and `AttachmentDown` named it.

**Cause.** An attachment whose ingress link was stalled was not `ready`, although backpressure stalls that link too.

**Fix.** It stays `ready` unless its gateway and its peer's switch suspect each other. Its health and `LinkStalled` still report the stall.

**Cost.** A trace does not show that a packet would wait in a stalled link.

**Test.** `RepairTest.StalledLinkLeavesItsAttachmentReadyUnlessItsPathIsCut` fails without the fix. The tester's script holds.
