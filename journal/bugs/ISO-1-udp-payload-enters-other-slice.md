# ISO-1: a UDP payload entered another tenant's slice

**Found by** a model tester of gateways.

**Symptom.** Two tenants had VNIs on one Linux VXLAN endpoint, which reached the gateway over veth. An unprivileged socket of
one sent with `UDP_SEGMENT`, and had a VXLAN header with the other's VNI in its payload. The other slice delivered 100 of 100
embedded frames.

**Cause.** The gateway's sockets had `UDP_GRO`. Such a socket also receives a tunnel packet whose inner UDP packet is not yet
segmented, with the same control message as an aggregate of datagrams. `take_vxlan_packet` told the two apart by bytes that the
tenant writes, and then read a VNI from the payload.

**Fix.** VXLAN sockets have no `UDP_GRO`. The kernel segments both kinds, and each read is one datagram with one header.

A restart in place from 7ed4113 inherits sockets with the option. Clearing it at once would turn each waiting aggregate into one
frame that contains other tenants' datagrams. The option therefore stays until the socket is first empty. Until then, a
datagram whose VNI differs from the first of its read is dropped as `vxlan_malformed`.

**Rejected without a trial.** A better test of the payload: a tenant can imitate either kind. Keeping GRO with the rule of the first
VNI: it drops the real aggregates of an endpoint that uses one source port for all VNIs.

**Cost.** The kernel queues each datagram separately. [GW-8](GW-8-vxlan-backlog-overflows-qdisc.md) has the throughput with both fixes.

**Tests.** `namespaces.vxlan_isolation`, and `VxlanIsolationTest.AnAggregateInAnInheritedSocketReachesOnlyItsFirstVni`.
