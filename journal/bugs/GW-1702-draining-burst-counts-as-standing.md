# GW-1702: a draining burst counts as a standing queue

**How it showed.** `zinnia-simulator --managed-queues --seed 7` lost one packet as `queue_delay`, after the packet path's timing had changed. It was the
only failure in 120 seeds, and the former path had none in 120. The queue's rules had not changed.

**Cause.** Bursts of 1.5 and 0.7 MB left through an ingress window of 194 KB. The excess was above its target for 100 ms, so the queue counted as
standing, although it had fallen from 1.5 to 0.76 MB and was about 50 ms from empty.

**Fix.** While an excess is younger than 100 ms, its interval starts again whenever it has fallen by a quarter. Each restart lowers the reference, so a
queue that really stands is signaled after a bounded number of them.

**Cost.** A standing queue that begins with a larger burst is signaled later, once the burst has drained. The delay was not measured.

**Test.** `IngressQueueTest.ABurstThatDrainsSteadilyLosesNothing` loses a frame without the fix. Its first version passed without it, because it had no
earlier burst. With the fix, seeds 1 to 40 pass. Nobody else has tried it on real processes.
