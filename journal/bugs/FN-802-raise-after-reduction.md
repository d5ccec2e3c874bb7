# FN-802: a raised timeout skips entries from before a reduction

**Found by** a model tester of [FN-44](FN-44-raised-timeout-skips-idle-entries.md)'s fix. After `udp_s` of 10, 2 and 600, 0 of 100 replies passed at 14 s.

**Cause.** A raise covered only the deadlines that the immediately former timeout can produce.

**Fix.** The primary records a reduction too: the longer timeout, and its latest deadline. A later raise beyond that timeout extends those deadlines by its own difference.

**Cost.** A deadline that both timeouts can have produced gets the larger difference, and so ends late by up to the reduction.

**Test.** `RaisedTimeoutTest.ARaiseExtendsEntriesFromBeforeAReduction` fails without the fix.
