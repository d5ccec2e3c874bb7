# GW-1200: after a pause, frames overtook those that their port's claim held

**Found by** a model tester's record of the clients' packets: a gateway group reordered 18 packets in one of about 40 runs. Its checker first excused that as a gateway's fault, and a repetition of the same faults for 150 s showed nothing. The restart in place of the paused gateway, which seemed to matter, did not.

A second model tester derived a script from the source. One gateway joins, another's drain starts, a third pauses for 0.2 s just after the routes converge, and the drain is cancelled during the pause. That reordered 7 to 368 packets in 17 of 42 rounds. That the first record had this cause is inferred.

**Cause.** An idle port expires only while a change of routes is pending. The first frame after the pause found its port expired and waited in a claim, but the port stayed among the expiring ones. A queued presence then ended the pending change, so the next frames took the port back and passed.

**Fix.** A port that is claimed leaves the expiring ones. **Cost.** One more flush of the offered frames.

**Test.** `PortClaims.NoFrameOvertakesTheClaimOfAnExpiredPort` failed without the fix. Two runs of the script then delivered 2.2M packets in order.
