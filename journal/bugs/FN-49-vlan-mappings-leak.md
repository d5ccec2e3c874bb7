# FN-49: mappings of two VLANs never end after a primary of 0.2.0

**Found by** a model tester of the fix of [FN-36](FN-36-nat-ignores-vlans.md), which caused it.

**How it showed.** After a move to a switch of 0.2.0 and back, and 24 s without traffic at `udp_s: 8`, 40 mappings remained and
none was logged as released.

**Cause.** Inferred from the source: the old primary misread keys with a VLAN, and lowered the subscriber's count without freeing
the port.

**Fix.** That change is undone, so the keys have the format of 0.2.0 again.

**Cost.** FN-36 is open again.

**Test.** `NatVlanTest.AHostKeepsItsMappingWhenItsVlanChanges` requires that no second entry exists, and failed without the fix.
It does not run 0.2.0.
