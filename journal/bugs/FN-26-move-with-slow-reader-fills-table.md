# FN-26: a move beside a slow reader makes the opposite direction lose its new flows

**Found by** a model tester of the fix of [FN-25](FN-25-slow-reader-fills-table.md), which was incomplete.

**How it showed.** With that bug's workload and one move after 8 s of backlog, 252 and 247 of 800 new flows were dropped
as `table_full`. Release 0.2.0 dropped none. With the fix, two runs dropped none.

**Cause.** The time by which backpressure advances the expiry clock is local to a primary. The successor started again
from the oldest arrival, so its expiry clock lagged by the backlog's age. A failover did the same.

**Fix.** Once a primary has seen 0.5 s of backpressure in total, its expiry clock is at least the start of its first term
plus that total. The threshold is for the backlog of an outage, which blocks the output briefly.

A first attempt started from the predecessor's last record. It failed the failover test, because a blocked primary
writes no records (inferred).

**Cost.** Expiry pauses for 0.5 s after a takeover. The successor cannot tell why a backlog waited: if that of a long
outage blocks its output for 0.5 s, the outage counts as idle time for the flows that still wait, as in 0.2.0 (inferred).
That widened the part of FN-3 that feature level 3 has since fixed. Replicating the expiry clock would be exact, but changes the log's format.

**Test.** `BlockedEgressTest.FlowsOfTheOppositeDirectionExpireAfterAMove` and
`FlowsOfTheOppositeDirectionExpireAfterAFailover` each kept 100 idle flows without the fix.
