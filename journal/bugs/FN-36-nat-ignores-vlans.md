# FN-36: the NAT ignores VLANs (given up after two built attempts failed)

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** Two hosts with one address and port in different VLANs get the same mapping.

**Cause.** No key of a NAT has a VLAN.

**Failed attempt.** Putting the VLAN into the sessions' keys failed in two ways. The hosts still shared their mapping, whose key has only 8 spare
bits. And a reply in another VLAN than its request was dropped, although the manual of 0.2.0 allows that. A session cannot take its VLAN
from the outside packet, and its entry has no room to store one.

**Second failed attempt.** A mapping recorded its creator's VLAN, and an equal endpoint of another VLAN got keys with its VLAN ID. That
ended the connections of a host whose VLAN changed ([FN-46](FN-46-vlan-change-ends-connections.md)), and leaked mappings under a primary of
0.2.0 ([FN-49](FN-49-vlan-mappings-leak.md)). It is undone.

A host that changes its VLAN and a second host with the same endpoint can send identical frames through a router. The manual of 0.2.0
allows the first and excludes the second, so only a new setting could separate them.

**Test.** `NatVlanTest.KnownBugEqualEndpointsOfTwoVlansShareAMapping`, an expected failure.
