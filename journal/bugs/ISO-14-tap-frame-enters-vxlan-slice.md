# ISO-14: a TAP tenant's packets entered another tenant's VXLAN attachment

**Found by** a model tester of the fabric's edge.

**Symptom.** A TAP device stayed in the gateway's namespace. Its tenant sent VXLAN packets to the gateway's address, with another attachment's
remote address and VNI. The other slice delivered 100 of 100.

**Cause.** A frame that the gateway writes to a TAP device enters the machine's IP stack, and the VXLAN socket accepted datagrams from any interface.

**Fix.** `ArrivalFilter` checks each datagram's interface. A TAP device, a bridge, an Open vSwitch port or a device on top of one must be on
the route to the source. Other interfaces need not, so asymmetric routes in the underlay keep working.

**Cost.** One route lookup per remote endpoint and second; not measured. An underlay with asymmetric routes over bridges now needs a route through each.

**Remaining.** The tenant still reaches the machine's other services, and its routes if it forwards. Only a namespace or a firewall prevents that.

**Tests.** In `namespaces.vxlan_isolation`: `test_a_vxlan_packet_from_a_tap_device_is_dropped` and `test_a_bridge_may_be_the_underlay`.
