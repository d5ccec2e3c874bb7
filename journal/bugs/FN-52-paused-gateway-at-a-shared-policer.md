# FN-52: a paused gateway's backlog was a burst at a policer that other sites shared (fixed)

**How it showed.** On real processes, seven pauses of 3.5 s of a gateway cost 1,666 of 99,941 conforming packets, all counted as `policer`. 558fa266 lost 1,668.
Only policers that also had another gateway's traffic dropped any. `limits.new_flows_per_s` had the same mistake.

**Cause.** A gateway gives the packets that it reads after a pause a range of arrival times, from the pause's start until now. Both limiters called a packet overtaken only if the *end* of that
range preceded the bucket's time. Other sites had advanced the bucket through the whole range, so the backlog got one burst, and none of the rate that was unused meanwhile.

**Fix.** A range that is overtaken in part uses the bucket's idle history too. At a policer, each range has a secondary bucket of its own, because that of a distant site is as recent as the main one.
The flow limiter keeps, for each range, the time up to which its flows have used the rate. An unknown earliest arrival, as after the vswitch's own failover, is no range.

**What failed.** The first version had no such bucket, and took the idle time within the range from the history alone. It admitted 975 of 1,000 packets where the rate allowed 50:
the history has seven segments, and each merge spread older idle time into the range again.
The flow limiter first kept one such time for all ranges. A short pause that ended first then moved it past the start of a longer one, which lost 302 of 600 conforming flows.

**Cost.** Two comparisons per packet of merged input, and one entry for about a second per overtaken range. A flow limiter remembers its last 64 ranges, in 16 bytes each.

**Tests.** `MergedInputTest.APausedGatewayGetsTheRateThatWasUnusedDuringItsPause` and `APausedGatewayGetsTheUnusedRateOfNewFlows` fail without the fix. `APausedGatewayGetsNoRateFromOutsideItsPause` failed with the first version.
`PausedFlowsTest.APauseThatEnclosesAnotherKeepsItsUnusedRate` and `InterleavedBacklogsOfOverlappingPausesLoseNothing` failed with one time for all ranges.

## A backlog that takes long to read

**How it showed.** With one gateway at 1,000 packets/s under a policer of 1,300, pauses of 3 to 15 s lost up to 6,737 packets over VXLAN, and 14,231 over a stream.

**Cause.** A timer ended the pause's range 20 ms after the pause, whatever the port still held.

**Fix.** `IngressBacklog` keeps the range while each read leaves input unread, or is large enough to have unblocked a client. A VXLAN socket reports unread input to every attachment of that read, not only to the last.

**Limits.** A flood never empties its port, and must not hold the watermark, so the range ends at the latest once reading has taken as long as the pause.
A VXLAN attachment none of whose packets is read in the first 20 ms, behind those of others on its socket, gets no range.

**Cost.** A few comparisons per read.

**Tests.** `SlowBacklogTest.AConformingBacklogLosesNothing` lost 1,972 packets without the fix. Two more show that no sender gains rate. Both runs on real processes then lost nothing.
