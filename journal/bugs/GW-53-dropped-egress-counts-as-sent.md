# GW-53: frames that a VXLAN port dropped appeared as sent

**State.** Fixed.

**Found by** a model tester of the connectors.

**Symptom.** 100 frames exceeded the underlay's MTU. They counted as `underlay_mtu`, but also as output and in a capture, and `trace` said "Delivered".

**Cause.** The node recorded every batch that the port took. The controller, which traces an attachment, does not know that MTU.

**Fix.** VXLAN and TAP ports report each frame that the kernel has accepted. A trace asks the gateway, whose kernel checks the size of a datagram that is never sent.

**Cost.** One call for each frame, which was not measured. A trace that ends at a VXLAN port needs an answer from its gateway. One of 0.2.0 reports no drop.

**Test.** `namespaces.underlay_fault`.
