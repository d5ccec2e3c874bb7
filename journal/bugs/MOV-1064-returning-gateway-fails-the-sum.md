# MOV-1064: a restarted gateway failed the proof of its group's sum (partly fixed)

**Found by** a model tester of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix, which caused it.

**Symptom.** Four slices sent 10 Mbit/s each to primaries behind links of 14 Mbit/s. A gateway that was killed and started did not announce again, although it had carried that load.

**Cause.** Its lanes were new, so the path to one primary had to prove the gateway's share of all slices. A proof cannot tell a narrow link of the gateway from one of each primary.

**Fix.** A primary remembers the highest ingress of each gateway in its term. It reports no demand for one that has carried at least half of its present share, so a restart, an uncordon and a rollout wait for no sum.

**Cost.** Such a gateway proves only each slice's share, as before MOV-831's fix, also if its link has changed meanwhile.

**What remains.** Behind such primaries, a new gateway and the removal from one slice are refused until the load is lower. So is a return if the primaries have changed since the gateway carried traffic.
Undoing MOV-831's fix was rejected, because that bug loses packets and this one only refuses.

**Test.** `NarrowPrimaries.AGatewayAnnouncesAgainAfterACrash` fails without the fix. The tester's script passed in 2 of 2 runs.

**Expected failure.** `NarrowPrimaries.KnownBugAGatewayDoesNotAnnounceAgainAfterAChangeOfThePrimaries`. It does not cover the withdrawal.
