# GW-30: a failed or rolled-back upgrade in place stopped VXLAN input and crossed tenants

**Found by** a model tester of the gateway fixes. It was a regression from [ISO-14](ISO-14-tap-frame-enters-vxlan-slice.md), and never released.

**Symptom.** A gateway of 7ed4113 resumed after a failed restart into the new program, or returned in a second restart. It then counted
600 of 600 frames as `vxlan_malformed`, and 20 of 20 crafted payloads of one slice passed through another.

**Cause.** The new program set `IP_PKTINFO` on the inherited sockets, before the commit, and left it set. 7ed4113 takes any first control
message for the GRO segment size, so it split each datagram at the interface's index.

**Fix.** A successor changes socket options only after the commit. Its confirmation says that it supports them; otherwise the predecessor
clears them before it commits. `IP_RECVERR` had the same mistake, and would have cost 7ed4113 one frame per ICMP error (inferred).
Clearing them in every handover would be simpler, but datagrams that arrive without `IP_PKTINFO` pass the interface check.

The original script timed its SIGSTOP by the option, which now follows the commit. Timed by the successor's descriptors instead, it failed without the fix
and held in both runs in which the signal preceded the commit. Its rollback case holds unchanged.

**Cost.** None measured.

**Tests.** `VxlanIsolationTest.AnInheritedPortSetsNoSocketOptionBeforeTheCommit` and `test_an_earlier_release_inherits_no_socket_option_that_it_misreads`.
