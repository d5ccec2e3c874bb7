# MOV-45: distant backups need about 40 round trips to replace a primary with 50% of loss (partly fixed)

**Found by** `zinnia-simulator --routers --site-diversity`, seed 9693 of d220e8f.

**How it showed.** With 51 ms of round trip between sites, the backups replaced three lossy primaries after 2.05 to 2.26 s, and one direction delivered nothing for 2 s. No packet was lost.

**Cause.** `LossMeter` judges intervals of four round trips. At 50% of loss, the verdict takes five. Only then do the backups measure the path between them, for four more.
This is inferred for the seed, whose times match it.

**Attempt.** Backups that measure their paths all the time replaced the primary of the test after 1,568 ms instead of 2,349 ms. That was not kept: it probes every idle set, and a longer round trip would exceed 2 s again.
Shorter intervals were not tried, because they would count the loss that congestion control ends by itself. See [MOV-13](MOV-13-overload-feeds-itself.md) for the needless elections.

**Fix.** With a round trip of 20 ms or more, a backup measures its paths from the first interval with over 35% of loss without a queue, so the measurement overlaps the verdict.
Doing so on shorter paths too caused earlier elections on a saturated link, and `Router.PacketsThatUseOneLinkOfARingAreNotSentToBackups` lost 281 packets.

**What remains.** The verdict itself still takes about 20 round trips, so by calculation the stall exceeds 2 s from about 80 ms on.

**Cost.** A burst of loss on a long path causes probes between the members for up to a few seconds. It was not run on real processes.

**Test.** `LossyPrimaryOfDistantBackups.IsReplacedWithinTwoSeconds`, with 60 ms of round trip, is the former expected failure.

## Shorter intervals on long paths (undone)

**Attempt.** Without a standing queue, an interval lasted at most 240 ms, or one round trip if that was longer.

| Round trip, ms | Replacement before, s, in six seeds | After |
|---|---|---|
| 120 | 2.6 to 3.3 | 1.7 to 1.9 |
| 200 | 3.9 to 5.4 | 2.0 to 3.0 |
| 300 | 7.6 to over 8 | 2.6 to 5.1 |

**Cost.** A shorter burst counts as lasting loss. At 300 ms, 0.8 s with 80% of loss replaced the primary in one of six seeds, and in none before. Overloading a link of 20 Mbit/s with a queue of 2 or 50 ms caused no election, before or after.

**Why it was undone.** A model tester put four slices behind a real policer of 4 Mbit/s, 200 ms from their backups (MOV-1043). A burst of 3 s caused 4 or 5 failovers in three of four runs, and none before.
A policer has no queue, so the loss that congestion control ends within four round trips presumably counted as several intervals. Shortening only the intervals of a sender that has already reduced its rate was not tried.

`KnownBugIsReplacedLateAtARoundTripOf120Milliseconds` remains the expected failure.
