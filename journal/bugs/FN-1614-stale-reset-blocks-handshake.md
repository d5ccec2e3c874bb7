# FN-1614: a former connection's RST blocks the next handshake on its ports

**How it showed.** A client reconnected from the same port, and answered a late segment of the former connection with an RST. The server ignored it, but the firewall and the load balancer dropped the SYN-ACK.

**Cause.** That RST must be forwarded, and it also ended the handshake, without a check of its number.

**Fix.** An RST ends a handshake only with the number of the SYN. The span of established connections is no test there: a quick reconnection starts within it. The same mistake was in three more places:
the responder's RST with an ACK, either side's RST after the SYN-ACK, and an RST of an open connection, which made the tracker forget a pending SYN. The NAT drops no segment, and passed these cases before.

**Cost.** An RST that follows the data of a Fast Open SYN leaves the entry until `tcp_opening_s`.

**Test.** `CrossingSegmentTest.AnRstOfTheFormerConnection*`, `RstsOfTheFormerConnection*` and `AnRstOfTheOpenConnection*`, which all failed for the firewall and the load balancer.
