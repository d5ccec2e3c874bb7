# GW-1754 to GW-1756: open faults of VXLAN lanes

**Found by** `zinnia-simulator --vxlan-lanes`, in 3 of 100 seeds. An earlier build failed 1 of 40. None is fixed, has a test, or was reproduced on real processes. The seeds change with every change of timing.

| ID | What the trace shows | Inferred cause |
|---|---|---|
| GW-1754 | A gateway was cut off from all hosts for 1.9 s during its drain. When the cut ended, the removal of one of its two lanes committed. It announced for 2 s more, and no lane read that attachment's frames. | The drain of an evicted lane does not wait for the withdrawal of the route, which the other lane keeps. |
| GW-1755 | A new lane of a routed attachment held frames for a neighbor for over 1.5 s, and lost some, without a fault. | It writes before it has the other lanes' neighbors and a channel for their replies ([GW-1753](GW-1753-acknowledgement-repeats-the-window.md)). Holding its egress until then could block the commits that its start awaits. |
| GW-1756 | A claim held a frame for 2.8 s, during faults of two hosts. A further gateway announced meanwhile, and a later frame overtook it. | An announcement does not wait for the other gateways' pending claims. [GW-1751](GW-1751-withdrawal-overtakes-a-joining-claim.md) covers only a gateway's own withdrawal. |
