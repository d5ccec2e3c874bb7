# GW-6: a takeover chose the standby without a client

**Found by** a model tester that checked recorded histories.

**Symptom.** The standby with the client was 0.5 ms further away. 30 of 30 attachments went to the other, and delivered nothing while
the API said `protected`.

**Cause.** Each standby becomes due one delay after its own first answer, and `choose_successor` ranked being due above having the client.

**Fix.** The client, and for a floating address a resolved next hop, rank higher, so the primary waits for that standby. One without either
never takes over before 350 ms, even if the active gateway has answered that it is not active. Answers of gateways that are no longer members are ignored.

**Cost.** The takeover waits for the better standby's longer round trip.

**Tests.** `MovableAttachmentTest.ATakeoverPrefersAMoreDistantStandbyThatHasTheClient`, `...ThatReachesTheRemoteEndpoint` and
`AStandbyThatHasNotHeardOfItsRemovalDoesNotTakeOver`.
