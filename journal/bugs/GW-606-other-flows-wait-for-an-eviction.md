# GW-606: in the simulator, flows of working VXLAN lanes sometimes wait for another lane's eviction (open)

**Found by** two model developers, whose changes shifted the timing of `VxlanLanes.IsolatedGatewayWithdraws` and `KilledGatewayDisturbsOnlyItsFlows`. One more status
report made the first fail, and so did 1 to 3 of 24 other seeds. A periodic message between lanes made the second fail. A flow that had never used the failed gateway
waited 226 to 295 ms, until that lane's eviction. Nothing was lost.

**Cause.** Unknown. Both changes were withdrawn, and both tests pass with their own seeds. Other seeds have not been run on 0.3.0, so the bug's age is unknown too.
