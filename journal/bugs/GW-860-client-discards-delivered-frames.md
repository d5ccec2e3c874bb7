# GW-860: at a takeover, the stream client discarded frames that it had received

**Found by** a model tester of takeovers, as a [lead](../leads-of-takeovers.md). A slow client lost about 12,200 frames, of which the slice counted about 225.

**Cause.** The gateway had written them to the client's socket, so `packets_out` was right to count them. But the protocol told the client to close that connection at the successor's start record,
and `Connection` did so without reading it. A failed write closed it too.

**Fix.** The client first reads the frames that have arrived there. The new link starts with packets that the old gateway never got, so those frames are older and no duplicates.
It does not wait for more, because the old gateway may be paused. After a failed write, the end of the input closes the connection.

**Rejected, and not built.** Counting unread frames at the gateway: a killed gateway counts nothing, and Linux discards them before it reports the client's close.

**Cost.** A copy of up to one socket buffer at a takeover. A client that follows the former text still loses those frames, and so does a client of lanes at an eviction.

**Tests.** `ConnectionTest.ReadsTheFramesOfADeposedGatewayBeforeItFollowsTheNext` and `KeepsTheUnreadFramesOfAGatewayAfterAWriteHasFailed` fail without the fix.
