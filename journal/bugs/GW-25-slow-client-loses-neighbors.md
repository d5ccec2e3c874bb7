# GW-25: a routed attachment discarded a slow stream client's traffic

**Found by** a model tester of the fabric's edge.

**Symptom.** A client that answered every ARP request, but was 9 s behind, lost 3,740 of 21,000 frames as `neighbor_unresolved`.

**Cause.** The requests waited behind the backlog in the gateway's own socket buffer, and counted as unanswered.

**Fix.** A request counts only if that buffer has been empty since. Frames for a new neighbor had the same problem, and overflowed its queue. They now wait in the link
until 100 ms after the client has caught up.

**Cost.** While a client has a lasting backlog, a neighbor that is down does not expire.

**Remaining.** The gateway cannot see a TCP client's own receive buffer, which it must read within the 3 s.

**Tests.** `MovableAttachmentTest.NeighborsDoNotExpireWhileTheirRequestsWaitBehindABacklog` and `FramesForANewNeighborWaitWhileItsRequestIsBehindABacklog`.
