# GW-1405: an address scan stalled all egress of a routed Unix attachment

**Found by** a model tester of [GW-973](GW-973-paused-client-overflows-neighbor-queue.md)'s second fix, of which it is a regression.

**Symptom.** Beside 5,000 packets/s for silent addresses, the frames for a resolved neighbor were 1.4 s late in the median, and 10.7 s beside 20,000.

**Cause.** Each 256 neighbors with unread requests started a wait of 100 ms. Its backlog then yielded the next 256 requests in one turn, which no client can have read.

**Fix.** Unread requests start at most one wait while the neighbor cache stays half full, as before that fix.

**Cost.** A client that pauses after that wait, while silent neighbors keep the cache half full, loses the frames beyond the cache's limits.

**Test.** `MovableAttachmentTest.AnAddressScanDoesNotStallAResolvedNeighbor`.
