# FN-43: flows expire while their packets wait at a paused or cut-off neighbor (open: no fix keeps both promises)

**Found by** the model engineer who fixed [FN-3](FN-3-flows-expire-in-outage.md).

**How it showed.** With the gateway cut off for 5 s and a timeout of 3 s, every packet arrived, but active flows were created again.

**Cause.** The vswitch sees no packet of a flow for its whole timeout.

**Why it stays.** Take two runs with the same cut, in one of which the flow has a packet at the neighbor. The vswitch receives the same
messages in both. After the timeout, a reply from the other side must pass in one run and be dropped in the other, and the
flow's port must be kept in one and freed in the other. Keeping every entry causes [FN-37](FN-37-slow-reader-keeps-firewall-open.md) and
[FN-38](FN-38-slow-reader-exhausts-nat-address.md). Delaying the decision would let one cut-off site stop all others.

**Test.** `IdleTimeoutTest.KnownBugFlowsExpireWhileTheirGatewayIsCutOff`, an expected failure.
