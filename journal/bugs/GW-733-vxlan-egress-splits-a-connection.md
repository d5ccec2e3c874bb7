# GW-733: VXLAN egress reordered a TCP connection with fragments or a varying don't-fragment flag

**Found by** a model tester of the core, without any fault.

**Symptom.** With the flag on every second IPv4 segment, 216 of 24,987 arrived behind later ones. With 2% of the IPv6 segments fragmented, 4 did.

**Cause.** The hash included the ports only for TCP segments that could not be fragmented, so one connection used two source ports, whose aggregates leave in no fixed order.

**Fix.** Only the two IP addresses count. No packet shows whether its connection will have a fragment later.

**Cost.** All connections of two hosts take one ECMP path and one receive queue. The effect on throughput was not measured. A restart in place from release 0.3.0 changes the source port of TCP connections once.

[GW-1622](GW-1622-tcp-flows-share-a-source-port.md) has since restored the ports.

**Test.** `VxlanAttachmentTest.FragmentsUseTheSourcePortOfTheirFlow`. The test of the spread over all source ports now varies the hosts instead of the ports.
