# MOV-342: a router's failover in a ring overflowed a queue once (open, untraced)

**How it showed.** In [MOV-2's](MOV-2-router-successor-drops.md) test on real processes, three routers form a ring over two sites with a round trip of 40 ms, at half of the contracted rate.
One primary is paused for 150 ms when each link has carried about 4 MiB. One of 300 such rounds dropped 161 packets, which were counted as `queue_full`. The machine had a load average near 90 on 32 cores.
558fa266 lost none in 40 rounds, which is too few to compare.

**What is known.** The failing run sent about 2,500 packets more than each of the other 14, which is 0.3 s of traffic. So the test's own process was probably late, and may have lengthened the pause.
That does not show that the drop was within the queue's stated size. No log was kept.
