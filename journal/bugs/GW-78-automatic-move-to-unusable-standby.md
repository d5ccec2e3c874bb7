# GW-78: the repair of a lost route chose standbys without a BGP session

**Symptom.** One of three standbys had a BGP session. The active gateway lost its route, and the attachment reached that standby after 13.9 s. At 558fa266 it took 2.6 s.

**Cause.** The controller chose among all standbys with an open port. Each wrong choice cost 5 s for the refusal and 5 s until the next request.

**Fix.** The gateway asks its standbys whether they can take over, as for a confirmed fault, and its request lists those that can.

**Cost.** One round trip before the request.

**Test.** `UnderlayHandoverTest.ASuspectedFaultRequestsNoMoveToAStandbyWithoutABgpSession`.
