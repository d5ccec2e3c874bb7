# ISO-507: aggregates repeat IPv4 identifications

**Found by** a model tester of the fabric's edge, on Debian's Linux 6.1.170 under QEMU.

**Symptom.** Behind an underlay that fragments on two paths, about 5,000 of 7,200 datagrams repeated a recent identification. 60 to 153 were lost, and 61 to 157 arrived
with the end of another tenant's frame, whose checksum the tester had made equal.

**Cause.** That kernel reserves one identification for a send with `UDP_SEGMENT`, and gives the further datagrams the following ones, which the next send uses again.

**Fix.** Before its first aggregate, a gateway sends 16 on the loopback interface, and reads their identifications from transmit timestamps, which need no privilege.
It sends single datagrams unless each send has reserved enough, and logs why. A list of kernel versions would miss backports. Connected sockets would count separately, and collide with each other.

**Cost.** On such a kernel, and while `lo` is down, egress has the cost of single sends: 4.8 us for a full-sized frame instead of 0.85 in [the earlier measurement](../vxlan-batching.md).

Aggregates have since [returned with the don't-fragment flag](../vxlan-batching.md#kernels-that-repeat-identifications).

**Not covered.** Identifications still wrap after 65,536 datagrams, as for any sender (RFC 4963).

**Test.** `namespaces.underlay_isolation` numbers the sends as that kernel does, with an nftables rule. On Linux 6.1.170, the tester's script now finds no repeated identification, no loss and no mixed frame.
