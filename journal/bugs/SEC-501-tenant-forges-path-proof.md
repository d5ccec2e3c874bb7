# SEC-501: a tenant's ICMP packets count in another slice's path proof

**Found by** a model tester of the fabric's edge.

**Symptom.** A tenant sent forged ICMP packets out of its TAP device. Another slice's floating address then moved to a gateway without a path, or stayed at one without a route.

**Cause.** `EchoReplyMonitor` receives from every interface, ahead of the firewall. It checked no interface, and took any ICMP error that quoted the right addresses.

**Fix.** A reply must pass the `ArrivalFilter`, like the VXLAN datagrams whose path it proves. An error may have any source, so each traceroute probe has a random IP identification and source port, which the error must quote.
The kernel's filter discards other errors, and for 5 s the packets of an interface that no probe accepts, so that a TAP tenant's flood displaces no reply.

**Cost.** One cached route lookup for a reply. The firewall sees a random source port instead of 33434.

**Not covered.** A move's echo requests have no random value, because both gateways must know it. Whoever can forge their replies has the address of `vxlan.remote` on the underlay's interface, and can forge the tenant's frames too.

**Test.** `ForgedReplyTest` in `namespaces.underlay_isolation`.
