# GW-536: a waiting lane started on an outdated result of its firewall probe

**Found by** a model's reading of [GW-530](GW-530-lane-proves-no-path.md)'s fix, and then shown on real processes.

**Symptom.** A new lane waited for the repair of its MTU. Its gateway got an input rule that drops VXLAN, and then the repair. The lane started, announced, and lost its share of the ingress.

**Cause.** `LanePathProbe` tested the firewall only until it had passed once.

**Fix.** It tests the firewall again after each change of its other findings, and the lane does not start before the result. A periodic test was rejected: it sends the tenant a datagram with a wrong checksum each time, and a lane could still start between two tests.

**Cost.** A waiting lane starts one probe interval of 250 ms later. A running lane continues behind a new filter, as the manual says.

**Test.** `test_a_waiting_lane_tests_its_firewall_again` in `namespaces.anycast_path` fails without the fix.
