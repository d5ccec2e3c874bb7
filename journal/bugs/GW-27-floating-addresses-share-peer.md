# GW-27: one tenant's move removed another tenant's floating address

**Found by** a model tester of the fabric's edge.

**Symptom.** With two addresses that differed only in their first byte, one tenant lost 351 packets in 8 drains.

**Cause.** Both got the same peer in 127.0.0.0/8 on `lo`. That made the later one a secondary address, which the kernel deletes with the first.

**Fix.** The gateway sets `promote_secondaries` on `lo`. A hash of the whole address would only have made the collision rarer.

**Test.** `test_a_move_removes_no_other_address_with_the_same_loopback_peer` in `namespaces.tenant_path`.
