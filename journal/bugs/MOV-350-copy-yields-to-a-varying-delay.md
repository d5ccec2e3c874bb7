# MOV-350: a copy starved behind a delay that varied by over 10 ms (fixed up to about 30 ms)

**Found by** the [full-size runs](../full-fabric.md), towards a virtual machine that got under half of its CPU time.

**Cause.** A copy takes any delay above its tolerance for a queue. The tolerance follows the measured noise, but that was limited to 8 ms even for a starving copy.

**Fix.** After a copy has been slow for 6 s, the noise may reach 32 ms. Only decreases of the round trip that are faster than a queue can drain count towards that, so other senders' queues do not raise it.

**Cost.** On a narrow link whose end stalls like that, a copy that has already starved for 6 s can build a queue of up to 64 ms. That displaced packets ([MOV-871](MOV-871-starving-copy-displaces-packets.md)). The fix was not run on real processes.

**Test.** `SharedPathTest.LargeDriftDoesNotStarveACopy`, the former expected failure.

## A larger drift (open)

A limit of 192 ms instead of 32 ms copied 100 MB in 18 s despite a drift of 100 ms, instead of 1 MB in 40 s. On a link of 20 Mbit/s it delayed other packets by 11 to 15 s, even with MOV-871's fix,
because the link's queue of 50 ms is within the drift. That would lose packets in a planned move, which is worse than a slow copy, so it was not kept.

`SharedPathTest.KnownBugALargerDriftStarvesACopy` is the expected failure.
