# GW-52: an active gateway without an underlay kept its floating address

**State.** Fixed.

**Found by** a model tester of the connectors.

**Symptom.** The active gateway's `floating_interface` lost its carrier, while its tunnels used another interface. None of 30,000 packets arrived in 75 s.
The slice stayed `protected`, and the intact standby did not take over. The loss of an uplink with BGP was alike.

**Cause.** Only a standby checked its interface and its route.

**Fix.** Each renewal checks both. After 1.5 s the gateway reports the fault, and asks its standbys for leases. If one of them reaches its next hop, the gateway ends its
view once the vswitch has its ingress, and the usual takeover follows. Closing the port was rejected without a trial: a fault that all gateways share would cause endless takeovers.

**Cost.** One route lookup for each renewal. A standby of 0.2.0 causes no takeover. A fault beyond the next hop, or a BGP session that ends while a static route remains,
looks like a silent tenant.

**Test.** `namespaces.underlay_fault`.
