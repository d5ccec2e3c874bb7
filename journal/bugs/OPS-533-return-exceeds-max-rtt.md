# OPS-533: the return from an evacuation exceeded `max_rtt_ms` for good

**Found by** a model tester of sites. The attachments of a slice that was created during the evacuation returned, and its vswitch stayed 20 ms away, against a bound of 8 ms.

**Cause.** Only the attachments got a home in the evacuated site, and the planner took the differing homes for an operator's choice.

**Fix.** Such a vswitch gets a home on distinct machines of that site.

**Cost.** It moves once after the uncordon.

**Test.** `ReturnsTest.ASliceThatWasCreatedInAnEvacuationReturnsWhole`.
