# GW-52: an active gateway without an underlay kept its floating address

**State.** Fixed.

**Found by** a model tester of the connectors.

**Symptom.** The active gateway's `floating_interface` lost its carrier, while its tunnels used another interface. None of 30,000 packets arrived in 75 s.
The slice stayed `protected`, and the intact standby did not take over. The loss of an uplink with BGP was alike.

**Cause.** Only a standby checked its interface and its route.

**Fix.** Each renewal checks both. After 1.5 s the gateway reports the fault, and asks its standbys for leases. If one of them reaches its next hop, the gateway ends its
view once the vswitch has its ingress, and the usual takeover follows. Closing the port was rejected without a trial: a fault that all gateways share would cause endless takeovers.

That missed an uplink that kept its carrier and a static route. The end of the last BGP session now counts too, while no frame arrives.
GW-60 to GW-63 correct this fix.

**Cost.** One route lookup for each renewal, and in a routed underlay two checks of the sessions per second. A standby of 0.2.0, or one in a routed underlay without BGP,
causes no takeover. A fault beyond the next hop looks like a silent tenant.

**Tests.** `namespaces.underlay_fault` and `namespaces.bgp_session_loss`.
