# GW-606: flows of working VXLAN lanes waited for another lane's eviction

**Found by** two model developers, whose changes shifted the timing of `VxlanLanes.IsolatedGatewayWithdraws` and `KilledGatewayDisturbsOnlyItsFlows`.
A flow that had never used the failed gateway waited 226 to 295 ms, until that lane's eviction. Nothing was lost.

**Cause.** One second after each change of a route, the lanes gave up the ports that then stayed idle for 150 ms. The next frame of such a flow needed a claim, however much later it came, and a claim waits for every admitted lane.
Both tests start their fault 1 s after the last announcement, and in some seeds a flow pauses for that long.

**Fix.** An idle port is dangerous only when the *next* change returns its flow. So a lane keeps it until any gateway stops keeping its route, and a frame before then confirms it.
A planned withdrawal waits until the other lanes have acknowledged that notice.

**Cost.** A drain takes one more round trip and up to 50 ms more. If a route ends without its gateway's decision, a flow's first two frames since the previous change can be reordered, as a new flow's can.
While a gateway of the group is withdrawn, idle ports expire as before.

**Tests.** `VxlanLanes.IdleFlowsWaitForNoEviction` measured over 800 ms without the fix. `IdleFlowReturnsInOrder*` cover the order. No test fails without the acknowledgement: in three attempts, with cuts and a pause, the lane still gave up the ports in time.
