# GW-7: a gateway's stall of 150 ms lost packets

**Found by** a model tester that followed up earlier suspicions. The manual had admitted it as a limit.

**Symptom.** One takeover and 153 to 167 lost packets, at 2,000 packets/s in each direction. Without a standby, the same stall lost none.

**Cause.** A takeover resets the link, and followed the suspicion after 50 ms.

**Fix.** It follows after 350 ms. The test then still lost 250 of the 1,500 packets of a 300 ms stall at the contracted rate,
because the rate limit's burst was 0.25 s. The burst is now 0.4 s.

One delay of 550 ms for all takeovers would have been simpler, but an ingress queue holds only 0.5 s of the backlog.

**Cost.** The outage after a gateway's crash is 300 ms longer, and a floating address loses what the tenant sends meanwhile. A
vswitch's primary of 7ed4113 keeps the former delay.

**Test.** `MovableAttachmentTest.AStallOf300MsLosesNothingAtTheContractedRate`. Three simulator tests asserted the former delay:
`StandbyTakesOverFromAnIdleGateway`, `StandbyTakesOverWithoutAController` and `DeposedGatewayDoesNotServeANewConnection`. Their
deadlines and the faults that must outlast them grew by exactly those 300 ms.

**Measured later.** In three alternating runs of `gateway-crash`, the outage rose from 88 to 90 ms to 400 to 405 ms, and the crashes lost about three times as many packets.
