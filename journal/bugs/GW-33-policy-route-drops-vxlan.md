# GW-33: with source-based routing over a bridge, all VXLAN input was dropped

**Found by** a model tester of the gateway fixes. It was a regression from the fix of ISO-14, and never released.

**Symptom.** `ip rule from LISTEN` selected the route to `remote` through a bridge. 901 of 901 frames counted as `vxlan_wrong_interface`.

**Cause.** `ArrivalFilter` looked the route up without a source address.

**Fix.** It uses `vxlan.listen`, as the attachment's output does.

**Second fix.** `probe_next_hop()` follows such rules too (GW-48).

**Cost.** None measured.

**Test.** `test_a_rule_for_the_listen_address_may_select_the_route_through_a_bridge` in `namespaces.vxlan_isolation`.
