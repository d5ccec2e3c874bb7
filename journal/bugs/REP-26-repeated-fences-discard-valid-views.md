# REP-26: after a partition, one crash lost state that a replica still had

**Found by** `zinnia-simulator --routers --site-diversity`, seed 4811 of d220e8f.

**How it showed.** A partition split the gateways, the controllers and the two members of adjacent vswitches. One side fenced each survivor every 0.5 s, and the other named it again.
A survivor then crashed before it had released anything, and the controllers declared `StateLost`.

**Cause.** Each naming recorded a range of discarded views. A vswitch keeps eight, and then joins the oldest two, with the valid views between them.
The remaining replica's last input came from such a view of its neighbor. Its own view was rightly discarded, because it had briefly been the survivor. Together these rule a replica out.

**Fix.** A survivor that is named again without having begun a handoff discards nothing, and its empty range gives way to the next. Overlapping ranges are merged. Neither changes which existing views count as discarded.

**Wrong guess.** The first version recorded no empty range, but the API reads the survivor's epoch from the last one.

**Cost.** None. The stored format is the same.

**Test.** `Survivor.RepeatedFencesDiscardNoValidView` raises `StateLost` and loses 2,031 packets without the fix. With only the first version, seed 4811 had the same trace up to that decision, and passed.

**Unchanged.** The two sides still fence in turn while neither can serve. Over eight separate recoveries still join ranges. By reasoning, that matters only to a link that carried no packet during the last eight.
