# FN-43: flows expire while their packets wait at a paused or cut-off neighbor

**State.** Fixed at feature level 3.

**Found by** the model engineer who fixed [FN-3](FN-3-flows-expire-in-outage.md).

**How it showed.** With the gateway cut off for 5 s and a timeout of 3 s, every packet arrived, but active flows were created again.

**Cause.** The vswitch sees no packet of a flow for its whole timeout.

**Why it was thought impossible.** Take two runs with the same cut, in one of which the flow has a packet at the neighbor. The vswitch receives the same
messages in both. After the timeout, a reply from the other side must pass in one run and be dropped in the other, and the
flow's port must be kept in one and freed in the other. Keeping every entry causes [FN-37](FN-37-slow-reader-keeps-firewall-open.md) and
[FN-38](FN-38-slow-reader-exhausts-nat-address.md). Delaying the decision would let one cut-off site stop all others.

That shows only that a reply during the cut must be dropped. The entry can stay.

**Fix.** At feature level 3, an entry is deleted only once every sender has confirmed that it holds no earlier packet. A vswitch
asks its own senders before it confirms. See [arrival times in the stream](../arrival-times-in-the-stream.md).

**Cost.** While entries await expiry, each idle link carries up to ten queries and reports a second. A dead neighbor keeps overdue
entries until it is replaced, or a limit needs their room.

**Tests.** `IdleTimeoutTest.FlowsSurviveWhileTheirGatewayIsCutOff`, which was the expected failure, and
`VSwitchChainTest.FlowsOfTheSecondVSwitchSurviveACutOfTheIngressAndThenExpire`.
