# MOV-1330: a pause between bursts passed for an ignored route, and held up a drain (fixed)

**Found by** a model's runs of [MOV-1063](MOV-1063-drain-proves-each-slice-alone.md)'s fix, whose proof needs a steady vote for longer.

**Symptom.** At 40 Mbit/s on an overloaded machine, 3 of 8 drains behind narrow primaries did not withdraw in 12 s, and others took up to 9 s.

**Cause.** A gateway keeps its route if 12 source ports have reached it during the other gateway's silence. It applied the silence of an earlier presence to the present time, so a few milliseconds sufficed at that rate. A log of the votes showed this.

**Fix.** A silence under 100 ms shows nothing. That of an ignored route keeps growing, and has reached 200 ms before the other gateway's change lets this one withdraw. Five of five such drains then withdrew in 0.9 to 1.3 s, at a load average of 60 instead of 100.

**Cost.** A route that the routers stop using is noticed up to one heartbeat later.

**Test.** `APauseBetweenBurstsDoesNotShowAnIgnoredRoute` fails without the fix.
