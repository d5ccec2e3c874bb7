# GW-1622: all TCP connections of two hosts shared one VXLAN source port

**Symptom.** They took one underlay path and one receive queue. Release 0.3.0 had used eight.

**Cause.** The fix of [GW-733](GW-733-vxlan-egress-splits-a-connection.md) left the inner ports out of the hash, because a later fragment lacks them.

**Fix.** The ports of TCP count again, and a later fragment takes the hash of its first fragment from the `FlowClassifier`. Other protocols keep the hash of the addresses.

**Cost.** 24 KiB for an attachment that has sent a TCP fragment. A restart in place from 0.3.1 changes the source port of TCP connections once.

**Not covered.** A TCP fragment that precedes its first fragment, or has an extension header behind the fragment header, leaves in order but from another port than its connection. Moving the two hosts to one port at that
point would reorder all of their connections instead.

**Test.** `VxlanAttachmentTest.ConnectionsOfTwoHostsUseAllSourcePortsAndEachOneWithItsFragments`. GW-733's test is unchanged.
