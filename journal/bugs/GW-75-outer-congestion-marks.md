# GW-75: congestion marks on the outer header did not reach the tenant

**Symptom.** A Linux endpoint copies ECT to the outer header, so a congested underlay marks instead of dropping. The gateway discarded the mark, and the sender got no signal.

**Cause.** The VXLAN sockets neither read nor set the outer traffic class.

**Fix.** Ingress follows the table of RFC 6040, section 4.2. Egress copies the ECN field and the DSCP. It clears the network control values, so that no tenant shares a queue with
the underlay's routing protocols. `--vxlan-dscp` and `--tunnel-dscp` are options of a switch, because the underlay's policy belongs to the operator and not to a slice.

`IP_RECVTOS` is set only at feature level 3. A socket keeps it through a restart in place, and 558fa266 would read its control message as the arrival interface.

**Cost.** One more control message for each received datagram, and for each send with a traffic class.

**Test.** `VxlanTrafficClassTest`.
