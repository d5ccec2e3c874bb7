# GW-29: a further entry in `stream.peers` disconnected the client

**Found by** a model tester of gateways.

**Symptom.** A client that does not reconnect lost 1,020 of 2,110 packets.

**Cause.** `serialize_port` included `stream.peers` and `vxlan.mtu`, so a change of either reopened the port.

**Fix.** `Host::update_attachment` applies both to the open port. It disconnects only a client that the new list excludes.

**Cost.** None known.

**Tests.** `test_a_change_of_peers_disconnects_only_a_client_that_it_excludes` and
`test_a_change_of_the_mtu_keeps_the_sockets_of_a_vxlan_attachment`.
