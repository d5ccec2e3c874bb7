# REP-14: with `site_diversity`, a short pause moves the vswitch to the other site

**Found by** model testers of replication and of the clients' record.

**How it showed.** After a pause of 150 ms, a repair copied the state between the sites and made the interim primary the planned one.

**Cause.** The need for a repair was judged by the acting primary's site.

**Fix.** While every member is usable, it is judged by the planned primary's site, for up to 10 s after the election.

**Cost.** If the planned primary is reachable but does not take its role back, diversity returns 10 s later.

**Test.** `ProtectionTest.ShortPauseOfThePrimaryCopiesNothingWithSiteDiversity` fails without the fix.
