# GW-65: the rate limit drops ARP with a VLAN tag

**Found by** a model tester of the fix of [GW-55](GW-55-rate-limit-drops-arp.md).

**How it showed.** At 20 times the limit, 200 of 200 untagged replies passed, and 0 of 200 tagged ones.

**Cause.** The gateway recognized ARP with the parser of routed attachments, which accepts no VLAN ID.

**Fix.** It uses the EtherType behind the tag.

**Cost.** None known.

**Test.** `NeighborMessageRateTest.OtherTrafficDisplacesNoneWithAVlanTag` failed without the fix.
