# GW-535: a fragmenting underlay reorders a group's flows (open)

**Found by** a model tester of the fabric's edge. With an MTU of 1,400 before the ECMP router, 2,240 to 3,643 of 15,000 datagrams were reordered, without any move or fault.

**Cause.** The router hashes fragments without ports. A flow's large and small datagrams therefore reach two lanes, each of which claims the port from the other.

**Why no fix is possible.** Take a large datagram that reaches lane A, and a small one that reaches lane B within the underlay's skew. Either may have been sent first, and the lanes receive the same bytes in both cases:
VXLAN has no sequence number, and the outer identification need not be a counter. Holding frames for 5 ms and merging them by time restores only the order of arrival, which the two paths have already changed.
The same holds for a flapping route. With `txrehash`, the sender itself moves a connection to another port, and so to another path.

**Why no refusal is possible.** The fragments arise on the way from the remote endpoint, after the lanes have started, and only while the tenant sends large frames. Dropping them turns reordering into loss.
Withdrawing all lanes but one would restore the order, but lets one tenant's path take the capacity of every tenant of the group.

**Not built.** A report. `IP_RECVFRAGSIZE` would tell a gateway that a datagram was reassembled.

**Test.** `FragmentingUnderlay.KnownBugReordersTheFlowsOfAGroup` is the expected failure. It covers the fragments only.
