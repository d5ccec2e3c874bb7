# GW-751: only the first next hop of a multipath route was probed

**Found by** a model reviewer of the journal (J45), from the source.

**Symptom.** A move committed to a gateway whose route to `vxlan.remote` had two next hops, of which the second did not answer. Linux keeps using such a next hop.

**Cause.** The route lookup returned one next hop.

**Fix.** A standby and a lane probe each next hop that the kernel may use, and report the oldest answer and the least MTU. With `fib_multipath_use_neigh` the kernel avoids an unresolved one, so that does not count.
With the default hash policy, a gateway that has the address asks the kernel for its only next hop.

**Cost.** Two netlink requests for each further next hop and probe. A standby cannot ask for that hash, so a dead next hop that its address would not use also aborts a move.

**Test.** `test_a_move_verifies_every_next_hop_of_a_multipath_route` in `namespaces.route_lookup`.
