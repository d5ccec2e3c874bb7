# GW-80: a move committed to a gateway whose firewall drops egress

**Symptom.** The target's output rules passed ICMP and dropped UDP port 4789. The move committed in 32 ms, all later egress was lost, and the slice was `protected`.

**Cause.** Every proof used ICMP.

**Fix.** With each round of pings, both gateways send an empty datagram to the remote VXLAN port. The kernel reports a firewall's drop as `EPERM`.
The datagram has a wrong checksum, so no socket of the remote endpoint receives it. A filter on another machine stays invisible.

**Cost.** One raw socket and one datagram for each round. The remote endpoint may count a checksum error.

**Test.** `namespaces.underlay_link`.
