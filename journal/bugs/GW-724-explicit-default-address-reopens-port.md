# GW-724: writing out a default of a VXLAN address reopened the port

**Found by** a model tester of the fix of [GW-500](GW-500-explicit-default-reopens-port.md).

**Symptom.** After `remote: 172.16.0.2` became `172.16.0.2:4789`, a floating address lost 510 frames uncounted, and the VNI in use was listed as reserved.

**Cause.** The gateway's port, the claims, the reservations and `diff` all compare the text of the addresses.

**Fix.** `apply` keeps the stored text if the parsed addresses are equal, so none of them sees a change, and neither does a gateway of an earlier release.

**Cost.** An export shows the former text. Two spellings of a Unix socket's path still reopen its port (inferred), because only the gateway can resolve them.

**Test.** `DefaultAddressTest`. The tester's script with a floating address loses nothing.
