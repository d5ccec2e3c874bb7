# FN-1612: a lost SYN cookie erases the client's window scale

**How it showed.** A server answered a SYN with a cookie, which has no window scale, and that SYN-ACK was lost behind the vswitch. The answer to the
repeated SYN had a scale. The download then ran below 10 Mbit/s with `out_of_window` drops, through a firewall and through a load balancer.

**Cause.** The first SYN-ACK applied "both or neither" of RFC 7323 and overwrote the originator's offer with 0, although another SYN-ACK could still replace it.

**Fix.** The offer stays until the originator's ACK. One bit says whether the latest SYN-ACK had a scale, and the table of replaced SYN-ACKs keeps that bit for the earlier ones.
The NAT tracks no windows; its IPv6 filter is the firewall's code.

Storing "no scale" as the responder's scale of 15 needs no bit, but release 0.3.1 would shift by it, and its span would overflow. It ignores the bit, so a handshake that it
inherits keeps the originator's scale, which only widens the span. The fix therefore needs no feature level.

**Cost.** None for established connections.

**Test.** `CrossingSegmentTest.ALostSynCookieDoesNotEraseTheWindowScale`, which failed for the firewall and the load balancer.
