# GW-15: a takeover discarded outputs that the lost gateway was never sent

**Found by** a comparison of the documented limits with the promises. See [takeover-windows.md](../takeover-windows.md).

**Symptom.** A takeover lost all 2,000 packets of a burst, although all datagrams to the lost gateway had the size of 1,793. A router lost 1,312 packets that it had queued after the suspicion.

**Cause.** A takeover starts a new generation of the link, which began empty.

**Fix.** The sender tracks the highest offset that it has transmitted, and sends no new byte to a suspected gateway. The reset's checkpoint starts the new link with a hole of the size of the
later outputs, and `OutputCarryover` fills it by 256 KiB per turn. Like any inherited output, they are logged literally unless the successor frees them soon.

An earlier guess was that this needs a new kind of record, which followers of 0.2.0 could not apply. A checkpoint could always describe such a hole.

**Cost.** One copy of the queue. If the primary is lost too before those outputs are delivered or logged, they are skipped.

**What remains.** A primary counts the outputs that it inherited as transmitted. [GW-41](GW-41-vswitch-moves-postpone-takeover.md) keeps planned moves out of the time after the suspicion.

**Tests.** `GatewayFaultTest.ATakeoverKeepsTheOutputsThatWereNeverSentToTheLostGateway` and `ATakeoverKeepsTheQueueOfARoutersPort` fail without the fix.
