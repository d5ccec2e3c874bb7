# GW-920: raising `vxlan.mtu` stalled established TCP connections

**Found by** a model tester of clients. Behind a Linux endpoint that leaves segmentation to the gateway, an upload lost over 200 packets as `underlay_mtu`, and fell to under 1% of its rate.

**Cause.** An MSS option at or above `vxlan.mtu` leaves no entry in `VxlanCodec`. The update built a new codec from the entries, so those peers got the new size.

**Fix.** `VxlanCodec::set_mtu` keeps the former MTU as every peer's entry. A connection that begins later has its own MSS in the table of connections.

**Rejected, and not built.** Recording every MSS option: each new peer would then stop a lane's egress until the other lanes have its entry, also where no MTU ever changes.

**Cost.** After a raise, offloaded TCP that is not in the gateway's table of connections keeps the former size until the port is reopened, as after a move or at another lane. Each standby then gets 16 messages a second.

**Test.** `LearnedMss.ARaisedMtuAppliesOnlyToLaterConnections` uses the new function, so only the tester's script ran without the fix. That now loses nothing, bridged or routed.
