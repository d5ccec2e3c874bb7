# FN-44: a raised timeout does not extend idle entries (open; no attempt was built)

**Found by** a model tester of tenant functions, as a lead.

**How it showed.** An entry that was idle when its timeout rose from 10 to 100 s was gone after 20 s, as in 0.2.0 (read in its source).

**Cause.** An entry stores only its deadline, which has the timeout of its last packet.

**Rejected on paper.** Shifting all deadlines when the configuration is installed stops the packet thread of every replica for a scan of the
table. A gradual shift by the primary replicates the whole table, a load like the one that lost packets in [FN-15](FN-15-late-expiry.md)'s first
attempt. A successor could also not tell which deadlines were already shifted.

**Test.** `ExpiryBoundTest.KnownBugARaisedTimeoutDoesNotExtendAnIdleEntry`, an expected failure.
