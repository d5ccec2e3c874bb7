# MOV-350: a copy starved behind a delay that varied by over 10 ms (fixed up to about 30 ms)

**Found by** the [full-size runs](../full-fabric.md), towards a virtual machine that got under half of its CPU time.

**Cause.** A copy takes any delay above its tolerance for a queue. The tolerance follows the measured noise, but that was limited to 8 ms even for a starving copy.

**Fix.** After a copy has been slow for 6 s, the noise may reach 32 ms. Only decreases of the round trip that are faster than a queue can drain count towards that, so other senders' queues do not raise it.

**Cost.** On a narrow link whose end stalls like that, a copy that has already starved for 6 s can build a queue of up to 64 ms. That was not measured, and the fix was not run on real processes.

**Test.** `SharedPathTest.LargeDriftDoesNotStarveACopy`, the former expected failure.
