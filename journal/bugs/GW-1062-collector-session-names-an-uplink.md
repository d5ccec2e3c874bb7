# GW-1062: a route collector's session made the management network an uplink

**Found by** a model tester of [GW-513](GW-513-lane-without-uplink-keeps-egress.md)'s third fix, which caused it.

**Symptom.** A gateway had a direct BGP session, and one from its loopback address to a collector on the management network. After the loss of its uplink, it kept dropping its share of the egress.

**Cause.** The route to each loopback session's peer named an uplink.

**Fix.** That change is undone, and the tester's script passes again. GW-513 is open as before.

**Test.** `test_a_collector_session_names_no_uplink_beside_a_direct_session` in `namespaces.anycast_path`.
