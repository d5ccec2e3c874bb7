# FN-44: a raised timeout does not extend idle entries (given up after a built attempt failed)

**Found by** a model tester of tenant functions, as a lead.

**How it showed.** An entry that was idle when its timeout rose from 10 to 100 s was gone after 20 s, as in 0.2.0 (read in its source).

**Cause.** An entry stores only its deadline, which has the timeout of its last packet.

The manual of 0.2.0 does not say when a changed timeout applies. It does say that an entry never expires before its idle timeout, so this counts as a bug.

**Failed attempt.** Each replica shifted a meter's deadlines by the difference when it installed the configuration. The test's entry survived.
But in a unit test, a learner that applied snapshot chunks from after the change before the configuration shifted them twice, and its digest
differed from the primary's. The scan also stopped the packet thread, and so every other slice of the switch: 3 ms of CPU time for 1,000,000
entries and 37 ms for 10,000,000 (one run), against a failure timeout of 10 ms. A function may have 100,000,000.

**Rejected on paper.** A gradual shift by the primary replicates the whole table, a load like the one that lost packets in [FN-15](FN-15-late-expiry.md)'s first
attempt. A successor could also not tell which deadlines were already shifted.

**Test.** `ExpiryBoundTest.KnownBugARaisedTimeoutDoesNotExtendAnIdleEntry`, an expected failure.
