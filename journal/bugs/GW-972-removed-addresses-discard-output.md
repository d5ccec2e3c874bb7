# GW-972: removing `addresses` discarded the routed output of a blocked port

**Found by** a model tester of clients, from the source.

**Symptom.** A stream client paused until its port blocked, and an update made the attachment bridged. One of 10,000 frames was lost, and no counter showed it. Frames that waited for a neighbor vanished uncounted too.

**Cause.** Routing consumes a batch from the link, so the routed interface holds what the port does not accept. The update destroyed the interface.

**Fix.** The interface stays without addresses until its output is written, so drains, moves and restarts in place see that output as before. It filters no ingress meanwhile.
Frames without a neighbor count as `neighbor_unresolved`.

**Cost.** None.

**Tests.** `RemovedAddressesTest`.

**The same mistake in a takeover.** A replaced gateway discarded that output uncounted too. It now counts its unicast frames, other than ARP and neighbor discovery, as `attachment_down`.
`MovableAttachmentTest.AReplacedGatewayCountsItsBlockedOutput` fails without that.
