# GW-763: a new VXLAN lane is reported as having withdrawn (open)

**Found by** a model tester of the core. Each `apply --wait` that adds a lane prints "degraded; gateway ga2 has withdrawn the anycast address", for the 1.2 s in which the lane waits to announce.

**Cause.** `build_lane_view` gives that reason for every lane that may announce and does not.

No fix was attempted, and it has no test.
