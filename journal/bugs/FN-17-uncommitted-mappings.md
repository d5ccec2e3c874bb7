# FN-17: the mapping log shows uncommitted records

**Found by** a model tester of request histories.

**How it showed.** When a primary was cut off for 0.25 s, readers got 6 or 7 records that the election undid.

**Cause.** The controller accepted the commit position of a later term for an earlier term's page.

**Fix.** It compares the term as well as the epoch, and reads the page again.

**Cost.** None known.

**Test.** `DaemonTest.ALaterTermDoesNotCommitAPageOfTheMappingLog`.
