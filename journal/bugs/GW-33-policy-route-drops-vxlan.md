# GW-33: with source-based routing over a bridge, all VXLAN input was dropped

**Found by** a model tester of the gateway fixes. It was a regression from the fix of ISO-14, and never released.

**Symptom.** `ip rule from LISTEN` selected the route to `remote` through a bridge. 901 of 901 frames counted as `vxlan_wrong_interface`.

**Cause.** `ArrivalFilter` looked the route up without a source address.

**Fix.** It uses `vxlan.listen`, as the attachment's output does.

**Remaining.** `probe_next_hop()` still uses no source, because Linux refuses a lookup from an address that the machine lacks, as a standby does.
With a source at the active gateway alone, only that one would prove its path, and every move would be refused (inferred from the code).
A floating move therefore checks the next hop of the route without such rules.

**Cost.** None measured.

**Test.** `test_a_rule_for_the_listen_address_may_select_the_route_through_a_bridge` in `namespaces.vxlan_isolation`.
