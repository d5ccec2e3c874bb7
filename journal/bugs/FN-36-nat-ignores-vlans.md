# FN-36: the NAT ignores VLANs (fixed)

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** Two hosts with one address and port in different VLANs get the same mapping.

**Cause.** No key of a NAT has a VLAN.

**Failed attempt.** Putting the VLAN into the sessions' keys failed in two ways. The hosts still shared their mapping, whose key has only 8 spare
bits. And a reply in another VLAN than its request was dropped, although the manual of 0.2.0 allows that. A session cannot take its VLAN
from the outside packet, and its entry has no room to store one.

**Fix.** A mapping records its creator's VLAN in a reserved field. An equal endpoint of another VLAN gets keys that hold its VLAN ID, for
which the protocol shrinks to two bits. Outside keys have no VLAN; such a session finds it through its port's entry. Hosts with unique
addresses keep their keys, so 0.2.0 still serves them.

**Cost.** Once a NAT has mapped a tagged packet, each outbound packet takes a second lookup, and those of a second VLAN take the slow
path. That was not measured. Quotas and static mappings still apply to an address in all VLANs. A mapping that 0.2.0 created is shared until it ends. A
primary of 0.2.0 ends the second VLAN's sessions, and may end the first one's with the same remote endpoint (read in its source).

**Test.** `NatVlanTest.EqualEndpointsOfDifferentVlansHaveTheirOwnMappings`, which extends the former expected failure, and
`TheSecondVlanKeepsItsConnectionAfterTheFirstOneExpires`.
