# FN-46: a host loses its NAT connections when its VLAN changes

**Found by** a model tester of the fix of [FN-36](FN-36-nat-ignores-vlans.md), which caused it.

**How it showed.** After an inside route changed from VLAN 10 to 20, 0 of 20 TCP connections passed and 0 of 20 UDP mappings
stayed. 0.2.0 kept all.

**Cause.** The NAT took an equal endpoint in another VLAN for another host.

**Fix.** That change is undone. It broke a documented use in order to allow one that the manual excludes.

**Cost.** FN-36 is open again.

**Test.** `NatVlanTest.AHostKeepsItsMappingWhenItsVlanChanges` failed without the fix.
