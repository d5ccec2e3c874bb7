# GW-3: a floating address's move reordered one-way traffic

**Found by** a model tester of gateways.

**Symptom.** With 3 ms more delay at the source and a tenant that only received, 42 to 73 packets were overtaken in 12 moves.

**Cause.** The 5 ms between the two gateways' egress were a side effect of the wait for the last ingress frame. Without ingress, the source
sent until the handoff.

**Fix.** Egress has a wait of its own. It stops once the route counts as changed, and the handoff follows 5 ms after the last
datagram has left the source's machine.

**Cost.** Such a move pauses egress for 5 ms, as others already did.

**Test.** `MovableAttachmentTest.AFloatingMovePausesOneWayEgressForTheUnderlaySkew`.
