# REP-27: fences that changed nothing kept interrupting a survivor's handoff

**Found by** `zinnia-simulator --routers --site-diversity`, seed 6568 of d220e8f.

**How it showed.** During a one-way partition, a survivor was fenced and named again 15 times in 5 s. Each epoch logged its unsettled outputs again, so its log grew to 20 MB while its follower, behind 20 Mbit/s, had 2.3 MB. The stall outlasted the partition.

**Cause.** One controller heard a gateway that the survivor could not reach, predicted another survivor, and fenced. That member needed a neighbor's confirmation of the fence.
The old survivor needed none, and was named before it arrived. Another controller armed a repair, which the next fence ended.

**Fix.** Once a fence has retained the survivor, no controller fences it during an armed repair whose members respond and reach it, unless its copies have failed too often.

**Rejected, by reasoning.** Waiting for the neighbor's confirmation: a controller that does not hear the gateway prefers no other member, and would not wait.
Sparing a copy too: it can take long, and would delay the replacement of a survivor that is really cut off.

**Cost.** A cut-off survivor gets one attempt at its replacement during such a handoff, rather than one every 0.3 s.

**Test.** `RecoveryTest.FenceThatRetainsTheSurvivorIsNotRepeatedDuringItsHandoff`: without the fix, the fence's epoch rises from 9 to 21 in 2 s.

With the fix, seed 6568 has one fence in those 5 s, and passes that point. Its run then differs, and another slice stalls for over 4 s at 50 s, in a repair across the narrow link. That is [MOV-12](../../README.md#known-issues), by inference.
