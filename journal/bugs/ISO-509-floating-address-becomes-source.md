# ISO-509: a floating address becomes another slice's source address

**Found by** a model tester of the fabric's edge.

**Symptom.** A slice that listened on 0.0.0.0 sent from another slice's floating address. Its endpoint learned that address, and lost 2 s of pings when it moved.

**Cause.** The address had the link scope, which Linux prefers for a route without a gateway on the same interface.

**Fix.** On an interface with ARP the address has the host scope, for which the kernel still answers requests. An interface without ARP has no other routes, and keeps the link scope for the routing daemons.

**Cost.** None. Linux does not change the scope of an existing address, so one that a restart in place inherits from 0.3.0 keeps it until its next move.

**Test.** `DatagramHeaderTest` in `namespaces.underlay_isolation`.

**A regression that a model tester of the fix found.** With `arp_ignore=3`, Linux answers no ARP request for an address of that scope. The gateway refused that setting only when it opened the port, so a later change hid the address unnoticed.
A standby now checks both ARP settings at each probe, and is then no target. For the active gateway the values 3 and 8 are a fault of its underlay, which ends in a takeover.
The test is `test_a_gateway_whose_arp_setting_changes_neither_gets_nor_keeps_the_address` in `namespaces.tenant_path`.
