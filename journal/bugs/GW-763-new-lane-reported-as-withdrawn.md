# GW-763: a new VXLAN lane was reported as having withdrawn

**Found by** a model tester of the core. Each `apply --wait` that added a lane printed "degraded; gateway ga2 has withdrawn the anycast address", for the 1.2 s in which the lane waits to announce.

**Cause.** `build_lane_view` gave that reason for every lane that may announce and does not.

**Fix.** The gateway reports that reason itself, as the attachment's error. Any other such lane is `starting`. A gateway of 0.3.0 reports none, and keeps the former rule.

**Cost.** None.

**Tests.** `NewVxlanLane.IsStartingUntilItAnnounces` fails without the fix. `AGatewayThatReachesFewerVSwitchesIsReportedAsWithdrawn` keeps the true report.
