# SEC-600: a revoked gateway that kept running kept its tenants' traffic (fixed)

**Found by** a model tester of clients. After `pki revoke switch gw1` and `pki trust`, gw1 still had half of a VXLAN group's ingress, or a floating
address, 50 s later. `drain` aborted or stayed `armed`, `delete switch` was refused, and `rotate-key` waited for gw1. Stopping the process ended it.

**Cause.** Only the gateway itself acts on a drain, and it gets no update. The vswitch evicts only silent lanes. An attachment's move ends only
on a report or a takeover, and while it runs, `apply` cannot change the gateways.

**Fix.** With `zinnia drain --allow-packet-loss`, once no controller has reached the gateway for 3.5 s, the controller starts a new epoch of each movable attachment at a standby,
and removes the gateway's lanes. The vswitch then takes nothing from it. That also ends the armed move of an earlier drain. The gateway is no member afterwards, so a rotation does not wait for it.
The blockers of a drain without the option name it.

| Rejected, unbuilt | Why |
|---|---|
| Do so in every drain, as for a revoked primary | That recovery loses nothing. This loses the packets inside a gateway that may only be cut off from the controllers. |
| Do so at the revocation | The controllers' decisions know no certificates, and a revocation may precede the installation of a new key. |

**Cost.** The packets inside the gateway are lost. It has its tenants' traffic until the operator drains it. An attachment with one `gateway` needs an `apply` with another, as in any drain.

**Tests.** `DisconnectedGatewayTest.OnlyADrainThatAllowsPacketLossTakesItsAttachment` fails without the fix. On real processes, tests/security/test_revoked_gateway.py revokes a stream
attachment's gateway, drains it and rotates the key.
`AnycastFaultTest.test_a_gateway_without_a_controller_is_drained_with_packet_loss` fails without the removal of lanes. With it, the gateway withdrew the anycast address,
no flow was reordered, and only flows of that gateway lost datagrams.
