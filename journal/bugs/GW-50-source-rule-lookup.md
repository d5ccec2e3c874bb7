# GW-50: a standby's route lookup differs from the kernel's (partly fixed)

**Found by** a model tester of the gateway fixes. The fix of GW-48 had caused it.

**How it showed.** A drain failed if the first next hop of a source rule's multipath route was down. It committed to a gateway that could not reach the tenant
if an earlier rule without a source selected another table, or if the rule's table had 200,000 routes. 0.2.0 also commits in those two cases.

**Cause.** The kernel looks up no route from an address that the machine lacks, so a standby evaluates the source rules itself, and only those. By inference, dumping a large table outlasts the check.

**Fix.** The lookup skips dead next hops. No fix of the other two cases has been tried. Adding the address for the kernel's lookup is what caused GW-48.

**Cost.** None.

**Tests.** In tests/namespaces/tenant_path_test.py, `test_a_move_ignores_a_dead_next_hop_of_a_multipath_route`, and an expected failure for the earlier rule.
