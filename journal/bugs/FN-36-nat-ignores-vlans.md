# FN-36: the NAT ignores VLANs (open)

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** Two hosts with one address and port in different VLANs get the same mapping.

**Cause.** No key of a NAT has a VLAN.

**Fix.** An attempt that put the VLAN into the sessions' keys failed in two ways. The hosts still shared their mapping, whose key has only 8 spare
bits. And a reply in another VLAN than its request was dropped, although the manual of 0.2.0 allows that. A session cannot take its VLAN
from the outside packet, and its entry has no room to store one. A fix needs a new state format, which 0.2.0 cannot replicate, and VLANs
in static mappings and in the log.

**Cost.** Inside addresses must still be unique across VLANs.

**Test.** `NatVlanTest.KnownBugEqualEndpointsOfTwoVlansShareAMapping` is an expected failure. The attempt failed `AReplyMayArriveOnAnotherVlan`.
