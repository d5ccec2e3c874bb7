# FN-36: the NAT ignores VLANs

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

**Third attempt, which stays.** With `separate_vlans`, the VLAN ID is in the inside endpoint of a mapping, in the subscriber's key and in the remote endpoint of both session keys. The three protocols
need only two bits, which leaves room for it. The setting needs feature level 4, so no earlier release reads such keys. A reply must have its request's VLAN, or it is dropped.

**Why release 0.3.1 kept the default.** The NAT keeps every tag, so a reply reaches the other host only if the outside network returns it on that host's VLAN. The frames are then: a datagram on VLAN 10,
one from the same endpoint on VLAN 20, and a reply on VLAN 20. FN-46 requires that exactly these frames pass with one mapping. Two defaults were rejected on paper:

| Default | Why not |
|---|---|
| Drop the later VLAN's packets, unless a TCP sequence number proves that the host is the same. | A host whose VLAN changes loses UDP for up to `udp_s`, which is worse than FN-46. |
| Let the mapping follow the later VLAN, and drop the former one's packets. | The first host's replies can still reach the second. It also cuts off hosts whose replies return on their own VLAN, and a route that changes back. |

Dropping the later VLAN's conflicting packet would not keep replies from the wrong host either. Let one host ask on VLAN 10, and the outside return the reply on VLAN 20. It reaches that address on VLAN 20 although
no second host has sent anything, so there is no conflicting packet. Only dropping that reply helps, and `NatVlanTest.AReplyMayArriveOnAnotherVlan` requires that it passes, as the manual has since 0.2.0.
No default satisfies both, since the two networks send identical frames.

**Cost.** One predictable branch for each packet, not measured.

**Test.** `SeparateVlansTest.*`, which cannot configure its NAT without the fix.

## The default

Since no default suits both networks, new NATs get the one whose failure is a counted drop, not a leak. The field now has presence, and the controller writes `true` into the specification of a new NAT.
A stored NAT without the key keeps that form through updates, its rename and its vswitch's rename, and so does one whose file says `false`, which release 0.3.1 stored as no key.

Defaulting in the function would have changed running NATs during a rolling upgrade. `apply_defaults` does not see the stored slice. The default starts at feature level 5, because a controller of 0.3.1 would
remove it when it applied the same file.

**Test.** `FunctionDefaultsTest.ANewNatSeparatesVlansUnlessItsFileDeclines` replaces the expected failure. `UpgradedDefaultsTest` covers stored NATs.
