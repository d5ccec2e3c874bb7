# GW-58: limited or filtered ICMP aborted the move of a silent tenant

**State.** Fixed.

**Found by** a model tester of the gateway fixes. The fourth fix of GW-24 had caused it, and was never released.

**Symptom.** 3 of 8 drains failed if the remote endpoint answered one ping per second, and all if the target's firewall dropped ICMP.

**Cause.** The source took a missing reply at the target for a missing route.

**Fix.** Each request is followed by one from the machine's own address. The route counts as missing only while that one is answered. No drain failed in three runs.

**Cost.** With such a filter, a silent tenant's move does not notice a missing route.

**Test.** `test_a_silent_tenant_moves_to_a_gateway_whose_firewall_drops_icmp` in `namespaces.floating_order`.
