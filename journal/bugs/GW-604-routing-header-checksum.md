# GW-604: a VXLAN attachment left the checksum of a source-routed packet incomplete

**Found by** a model tester of clients. Behind a veth device, a TCP connection with a segment routing header never opened through a bridged
slice, and no drop was counted.

**Cause.** `has_partial_checksum` compared the field with a pseudo-header of the next hop's address. The sender had used the final
destination (RFC 8200, section 8.1), so the checksum passed for complete.

**Fix.** The pseudo-header takes the final destination from an IPv6 routing header with segments left, or from an IPv4 source route.
Compressed routing headers, such as type 3, are not decoded.

**Test.** `OffloadTest.TheChecksumOfASourceRoutedPacketIsCompleted`.
