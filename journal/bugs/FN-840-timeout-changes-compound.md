# FN-840 and FN-844: several changes of a timeout gave wrong deadlines

**Found by** a model tester of [FN-802](FN-802-raise-after-reduction.md)'s fix, which caused FN-840.

**Symptom.** After `udp_s` of 600, 3, 2 and 8, new entries lasted 13 s (FN-840). After 20, 24, 3 and 25, entries from the time of 3 s lasted 8 s. More than four raises also ended entries early (FN-844).

**Cause.** The record was a list of raises that applied one after another. An early raise could lift a deadline out of the range of the raise that it needed, and one pair of values stood for all reductions.

**Fix.** The record lists the former timeouts, each with the time of its end. A deadline gets the current timeout minus the former, but at most that of a packet at that end. The latest result applies, so nothing compounds.
A bucket transfer stores the earliest deadline that its target extends to the source's.

**Failed attempt.** A former timeout first covered only the deadlines that it could have produced. With random transfers, 15 of 20 entries then ended early: a split's target has no record of the longer timeout from before a reduction.

**Cost.** A reduction takes back earlier raises from idle entries at once. The record has 100 bytes instead of 76. Its format belongs to feature level 4, which no release has used.

**Test.** `RaisedTimeoutTest.EntriesAfterTwoReductionsAndARaiseHaveTheCurrentTimeout` and `AnEarlierRaiseDoesNotApplyToEntriesFromAfterAReduction` fail without the fix.
`NoEntryExpiresEarlyAfterManyChanges` covers the merging of values and transfers. Unsharded, it passed before the fix too.
