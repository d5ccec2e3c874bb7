# FN-1611: a load balancer drops a backend's one-way UDP

**How it showed.** From the rollout of 0.3.1 until an hour after its finalization, a backend's datagrams to client ports 24576 to 32767 were dropped, as RTP sends them.

**Cause.** A conflicting flow gets a port of that range on the client's own address, which behind a NAT may be another subscriber's ([FN-540](FN-540-replies-reach-another-subscriber.md)). Whenever the record of those ports
may be incomplete, the whole range is held. Levels 2 and 3 had no record.

**Fix.** Those levels are gone, and with them that hold. An upgrade from level 4 keeps the exact holds, and drops nothing else.

**What remains.** The range is still held after a loss of state, after a rename with held ports, and beyond 65,536 holds. Without its state, the load balancer cannot tell a one-way datagram from a late reply: both have the same addresses and ports.
These options were reasoned, and none was built:

| Option | Obstacle |
|---|---|
| The service address as a conflicting flow's source | It removes the cause. But gateways steer the reply to the service address's shard, while the flow, and the NAT or firewall around it, are in the client's. It needs a relay in the middle of the chain, and entry scopes that follow it. |
| The same, only without shards | Adding `sharding` would divide the entries of existing flows. |
| Ports below 1024, which no NAT allocates by default | Servers treat them as privileged, or refuse them. |
| No replacement: reply as the address that was asked last | Concurrent requests to both addresses lose replies. |

**Test.** `DirectFlowTest.OneWayDatagramsPassBeforeAndAfterAnUpgradeWhileReplacedPortsStayHeld` guards the supported upgrade, which never had the fault. `KnownBugOneWayDatagramsAreDroppedAfterALossOfState` is an expected failure.

## After a loss of state

From feature level 5 on, the store [keeps the backends that had a conflict](../port-ownership.md), and only their range is held, also beyond 65,536 holds. Every other backend's datagrams pass.
For a backend with a conflict in the last hour, the two kinds of datagram still look the same, and dropping is the safe answer. The service address as the source was reconsidered: it makes the load balancer a NAT,
whose own ports could then be reused between clients. `DirectFlowTest.AfterALossOfStateOnlyBackendsWithAConflictAreHeld`, `ConflictsBeyondTheLimitOfHoldsAffectNoOtherBackend` and `test_port_claims.py` replace the expected failure.
