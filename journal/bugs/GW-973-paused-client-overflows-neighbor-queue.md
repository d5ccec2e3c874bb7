# GW-973: a stream client that paused before its first ARP request lost frames

**Found by** a model tester of clients, as a lead.

**Symptom.** A routed client paused without a backlog, and then answered every request. It lost 1,761 of 2,500 frames as `neighbor_unresolved`, and none if it had answered before the pause.

**Cause.** The wait of [GW-25](GW-25-slow-client-loses-neighbors.md) began only above 256 KiB of backlog. Frames for an unknown neighbor never reach the socket, so the backlog was only the request.

**Fix.** The wait also begins if the backlog exceeds what was written after the request, which the client therefore has not read.

**Not chosen.** A wait at any backlog. A busy TCP client always has one, so a neighbor that is down would delay all others by 100 ms every 3 s.

**Cost.** If a neighbor that is down gets 512 KiB before the client has read the request, other frames wait for 100 ms.

**Second fix.** That rule knew only the request of the first frame since no frame waited, so a silent neighbor hid a later, unread request. Each unresolved neighbor now has the offset of its first request,
and the wait begins if the neighbors with unread requests alone fill half of the queue. A neighbor causes one such wait at most, because `SIOCOUTQ` overstates a Unix socket's backlog.
Since [GW-1405](GW-1405-address-scan-stalls-egress.md), there is also only one while the queue stays half full.
It costs one `ioctl` for each batch of a stream attachment while the queue is half full.

**Remaining.** The gateway cannot see a TCP client's receive buffer, so a paused TCP client looks like a neighbor that is down, and the documented 1 MiB applies.
Waiting whenever the queue is full would stop all other neighbors for 3 s whenever one is down.

**Tests.** `MovableAttachmentTest.FramesForANewNeighborWaitWhileAnIdleClientHasNotReadItsRequest`, and `ASilentNeighborDelaysNoFrameOfAClientWithASmallBacklog` for the other direction.
`AnotherUnresolvedNeighborDoesNotHideAnUnreadRequest` lost 924 frames without the second fix.

**Expected failure.** `MovableAttachmentTest.KnownBugAPausedTcpClientOverflowsTheNeighborQueue`.
