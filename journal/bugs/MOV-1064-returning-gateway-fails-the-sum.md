# MOV-1064: a restarted gateway failed the proof of its group's sum (fixed at feature level 4)

**Found by** a model tester of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix, which caused it.

**Symptom.** Four slices sent 10 Mbit/s each to primaries behind links of 14 Mbit/s. A gateway that was killed and started did not announce again, although it had carried that load.

**Cause.** Its lanes were new, so the path to one primary had to prove the gateway's share of all slices. A proof cannot tell a narrow link of the gateway from one of each primary.

**Fix.** A primary remembers the highest ingress of each gateway in its term. It reports no demand for one that has carried at least half of its present share, so a restart, an uncordon and a rollout wait for no sum.

**Cost.** Such a gateway proves only each slice's share, as before MOV-831's fix, also if its link has changed meanwhile.

**What remained.** Behind such primaries, a new gateway and the removal from one slice were refused until the load was lower. So was a return if the primaries had changed since the gateway carried traffic.
Undoing MOV-831's fix was rejected, because that bug loses packets and this one only refuses.

**Test.** `NarrowPrimaries.AGatewayAnnouncesAgainAfterACrash` fails without the fix. The tester's script passed in 2 of 2 runs.

**Second fix.** From feature level 4, a path that is too narrow for the sum proves it [together with the other paths](MOV-1063-drain-proves-each-slice-alone.md).
`NarrowPrimaries.AGatewayAnnouncesAgainAfterAChangeOfThePrimaries` and `AGatewayThatOneAttachmentRemovesWithdraws` fail without it. On real processes, a new gateway announced after 1.9 s, but in one run without the fix it did too, after 4.5 s.
