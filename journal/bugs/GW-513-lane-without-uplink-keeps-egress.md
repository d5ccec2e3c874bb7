# GW-513: a lane without its uplink keeps its egress

**Found by** a model tester of gateway groups.

**Symptom.** With one of three gateways' links to the router down, a third of every tenant's address pairs got no packet for as long as that lasted. `uncordon` gave egress to such a gateway too.

**Cause.** A session began whenever the port was open, and only a fault of the tunnels ended it.

**Fix.** `LanePathProbe` checks each lane's route and next hop, and the lanes tell each other the result. `LanePath` ends the session of a lane that has had neither for 1.5 s while another lane has both and a lease.
After the loss of the BGP session, a route through another interface counts as none, because a management network's default route replaces the uplink's.
A lane without a session gets no heartbeats, so it asks with segments of epoch 0, which 0.3.0 ignores. It begins none while a lane with a session lacks its defect.
No defect counts by itself: a remote endpoint that is down would stop all lanes. A controller could compare the lanes too, but the manual promises that faults need none.

**Cost.** Up to about 256 probes/s for each group, on the probe thread. A lane with a defect waits up to 0.8 s for the others' answers. During an upgrade, the rule applies only between upgraded gateways.

**Test.** `test_the_egress_leaves_a_gateway_without_its_uplink_and_returns` in `namespaces.anycast_path`.

**Second fix,** after a model tester of the first. With a default route through a management network, about half of the egress was lost, uncounted,
when BGP noticed the failure only by its hold timer, or after a restart in place: the probe adopted the management interface while the session seemed alive.
The gateway now remembers the interfaces that have had the local address of a BGP session, also across a restart in place. A route to a router on any other interface is a defect, which ends the lane
after 1.5 s if another lane lacks it. The test is `test_a_default_route_does_not_replace_the_uplink_while_its_session_lasts`.

That costs 1.5 s at a lane's start where BGP runs over another interface than the frames, and such a gateway carries no lane beside one whose BGP does not.

**What remains.** A session from a loopback address names no interface, so only the first rule applies. `test_known_bug_a_default_route_replaces_the_uplink_of_a_loopback_session` is the expected failure.
Two fixes took the interfaces of the route to that session's peer, and both are undone:

- The first counted them like those of direct sessions, and caused [GW-1062](GW-1062-collector-session-names-an-uplink.md).
- The second (43cec756) counted them only without a direct session, and once a lane's route had used one of them. It caused [GW-1400](GW-1400-uplink-flap-ends-a-lane.md).
