# GW-1400: one flap of an uplink ended a healthy lane for good

**Found by** a model tester of [GW-513](GW-513-lane-without-uplink-keeps-egress.md)'s fix for loopback sessions, of which it is a regression.

**Symptom.** A gateway had a loopback session through its default route, and another to a route collector on the management network. After the uplink's route was absent for 4 s, the lane stayed failed, also through a restart in place.

**Cause.** During the flap the lane's route used the management interface, which thereby became the only known uplink.

**Fix.** That change is undone. GW-513 is open as before.

**Not built.** Adopting no interface while a session names none. A gateway that starts during the uplink's outage has only the collector's session, and would still adopt the wrong one.

**Test.** None of its own, since the code is gone.
