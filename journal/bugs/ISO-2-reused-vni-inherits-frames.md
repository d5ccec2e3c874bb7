# ISO-2: a reused VNI inherited the former tenant's frames

**Found by** a model tester of gateways, and independently by one of links.

**Symptom.** While a gateway was paused, a tenant sent 20,000 frames, its slice was deleted, and another was created with the
same VNI. The new slice delivered 19,864 to 20,000 of them. A third attachment kept the socket open.

**Cause.** The gateway chose a datagram's attachment when it read the datagram, not when it arrived. A confirmation of the
deletion does not prevent that, because it does not wait for an empty socket.

**Fix.** A new port stays in its opening state, and receives nothing, until the input that waited at its creation is read. That is
so when the socket is empty, or when as many bytes are read as the kernel had charged to it, so a neighbor's flood cannot keep
the port closed. The slice is not ready before then.

**Rejected without a trial.** Receive timestamps follow the wall clock, which can step. Draining the socket within the open call
would stall other tenants.

**Cost.** A change of `vxlan.mtu` reopens the port, and now also drops the tenant's own waiting frames, as `vxlan_unknown_vni`.

**Tests.** `VxlanIsolationTest.AReusedVniGetsNoFrameThatArrivedBeforeItsPortOpened`. `APortOpensAlthoughItsSocketIsNeverEmpty` covers the flood.
