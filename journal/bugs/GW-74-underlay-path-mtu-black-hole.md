# GW-74: a router with a smaller MTU dropped every full-sized VXLAN packet

**Symptom.** No TCP data arrived, and nothing was counted. Linux's `vxlan` device delivered it.

**Cause.** The sending sockets had the tunnels' `IP_PMTUDISC_PROBE`, which sets the don't-fragment flag and ignores ICMP errors. A tunnel probes its path, but a VXLAN port does not.

**Fix.** They use `IP_PMTUDISC_INTERFACE`, inherited ones too. The flag is clear, as by default in Linux, so routers fragment. Following the ICMP errors was rejected without a trial:
they are not authenticated, the first packet would be lost, and a bridged attachment cannot tell the sender.

**Cost.** The kernel chooses an IP identification for each datagram, which was not measured.

**Test.** `test_a_router_with_a_smaller_mtu_fragments_egress` in `namespaces.underlay_link`. At 558fa266 no frame arrives.
