# OPS-941: after a loss of state, a NAT ran out of ports without its alert

**Found by** a model tester of the operator's tools. After all replicas had restarted, 652 of 1,100 flows dropped as `nat_ports_exhausted`, while `nat_ports` was 44% of `nat_pool_ports`.

**Cause.** FN-540's fix limits a NAT to a part of its range after a loss of state. `pool_ports` still counted the whole range.

**Fix.** It counts the smallest range that the allocator has for any protocol.

**Cost.** TCP's recovery period is the longest, so the alert can fire early for a NAT whose mappings are mostly UDP, or were kept from before the loss.

**Test.** `NatPoolStatisticsTest.AnExhaustedNatHasAMappingForEachPortOfItsPool`.
