# GW-90: bulk TCP lengthens its ingress queue after a fault (open)

**How it shows.** After a pause of 1 s, the median delay of eight simulated window-based flows rises from 10 to 41 ms over 1.8 s, and then returns. A failover of about 10 ms had no effect on the median of the next seconds.
[Real CUBIC connections](../ingress-queues.md) took longer.

**Cause.** A fault must cost no packet, so the queue drops nothing while that fault's backlog is exempt. A sender without ECN has no other signal, and the gateway cannot tell the growth of its window from the backlog.
No fix was built.

**Test.** `IngressQueueTest.KnownBugBulkFlowsLengthenTheirQueueAfterAPause`

**Why no fix is possible.** A sender without ECN reacts only to a loss, or to its receiver's window. Any drop while a move's backlog waits may hit a frame that would have been delivered without the move,
which breaks the promise of a lossless move. Rewriting the window changes the tenant's packets, fails for signed TCP and QUIC, and needs the reverse direction at the same lane.
The delay is the price of that promise, and ends when the excess has lasted for twice the backlog. Nothing is left to refuse, since a failover is not requested.
