# FN-22: a policer behind a router drops conforming packets

**Found by** a model tester of the fix of [FN-1](FN-1-policer-after-stall.md), which caused it.

**How it showed.** A router merged a site at 120 ms with a local one into a policer of 400 packets/s. At 255 packets/s and
without a fault, 237 of 2,550 packets were dropped. Release 0.2.0 dropped none.

**Cause.** Arrival times on a merged link are not monotonic. A local packet advanced the bucket's time, and the distant
packets of the next 60 ms were all charged at that instant.

**Fix.** A bucket has an offset for arrival times, in a field that 0.2.0 writes as zero and ignores. An overtaken packet
raises it, later packets keep their spacing, and idle time reduces it. No charge is later than the clock, so the rate holds.

Rejected on paper: wider intervals at the router, which grant each distant burst half a round trip of tokens; and offsets
at the router, which a move loses.

**Cost.** Interleaved bursts of several sites can use the tokens of the time that they waited (inferred). If one site's
whole backlog follows another's, it still counts as a burst, as in 0.2.0: a bucket has no history to charge it to.

**Test.** `MergedInputTest.ConformingSitesLoseNothing` lost 126 of 600 packets without the fix. Two more tests of that
suite check that the burst and the rate still apply.

The [second fix of FN-1](FN-1-policer-after-stall.md#the-second-of-two-backlogs) replaced the offset, and removed both costs.
