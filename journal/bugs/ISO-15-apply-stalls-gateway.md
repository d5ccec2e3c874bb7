# ISO-15: a large `apply` stalled a gateway

**Found by** a model tester of the fabric's edge.

**Symptom.** While 240 floating addresses opened, the packet thread waited in `synchronize_rcu` for 95 to 171 ms. Another slice was taken over, and lost 66 to 208 packets.

**Cause.** Each doubling of a multithreaded process's descriptor table waits for an RCU grace period.

**Fix.** A gateway grows the table to 65,536 descriptors at its start. [GW-7](GW-7-short-stall-causes-takeover.md) separately keeps such a stall from losing packets.

**Cost.** 512 KiB of kernel memory per gateway.

**Test.** `test_new_ports_do_not_grow_the_descriptor_table` in `namespaces.vxlan_isolation`.
