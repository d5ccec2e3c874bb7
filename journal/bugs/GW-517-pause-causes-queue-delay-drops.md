# GW-517: a short pause caused `queue_delay` drops of traffic below the capacity

**Found by** a model tester of gateway groups. After a pause of 200 ms on a path with a round trip of 20 to 30 ms, constant traffic at 60
to 80% of the capacity lost 8 to 320 datagrams.

**Cause.** While the backlog drained, `IngressWindow` halved the window until the rate fell. On a long path the lower rate lasted over
100 ms, and the backlog grew. The queue took that growth for the tenant's, and the whole backlog lost its exemption.

**Fix.** The window is not halved while the backlog of a wait drains, that is, for 300 ms after each new minimum.

**A wrong attempt.** Halving only after a standing queue had been declared raised the delay of ECN flows from under 15 to 75 ms: their
backlog neither drains nor grows, so the window stayed wide.

**Cost.** While a backlog drains, more of it may wait in the later hops, where nothing overtakes it.

**Test.** `IngressQueueTest.TheBacklogOfAPauseIsNotDroppedOnALongPath` lost 15,817 frames before the fix. Of 24 combinations of pause, latency
and rate in that fixture, only this one lost any, because its bottleneck is the egress and not the first hop.

The original case lost none of 281,317 datagrams, while the former programs lost 128 beside it. An earlier run of the fixed programs, beside a
load average of 74 on 32 cores, lost 19,533, starting 10 s after a pause and with delays of 4.3 s. The lack of CPU time is the inferred cause.
