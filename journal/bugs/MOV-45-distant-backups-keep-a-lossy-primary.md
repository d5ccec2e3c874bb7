# MOV-45: distant backups need about 40 round trips to replace a primary with 50% of loss (open)

**Found by** `zinnia-simulator --routers --site-diversity`, seed 9693 of d220e8f.

**How it showed.** With 51 ms of round trip between sites, the backups replaced three lossy primaries after 2.05 to 2.26 s, and one direction delivered nothing for 2 s. No packet was lost.

**Cause.** `LossMeter` judges intervals of four round trips. At 50% of loss, the verdict takes five. Only then do the backups measure the path between them, for four more.
This is inferred for the seed, whose times match it.

**Attempt.** Backups that measure their paths all the time replaced the primary of the test after 1,568 ms instead of 2,349 ms. That was not kept: it probes every idle set, and a longer round trip would exceed 2 s again.
Shorter intervals were not tried, because they would count the loss that congestion control ends by itself. See [MOV-13](MOV-13-overload-feeds-itself.md) for the needless elections.

**Left to try.** Starting the measurement at the first lossy interval.

**Test.** `DistantBackupsKnownBug.ReplaceALossyPrimaryWithinTwoSeconds` is expected to fail, with 60 ms of round trip.
