# GW-61: a restart in place forgot a lost BGP session

**State.** Fixed. It was a gap in GW-52.

**Found by** a model tester of the gateway fixes.

**Symptom.** The active gateway lost its session while the standby was cordoned, and restarted in place. The slice became `protected`, no takeover followed the
uncordon, and 2,002 of 2,002 frames were lost.

**Cause.** The new process had never seen a session, so it assumed an underlay without BGP.

**Fix.** The saved port records that the gateway has had one.

**Cost.** One optional field. The new process needs another 1.5 s to report the fault. A process that inherits nothing still makes that assumption.

**Test.** `namespaces.bgp_session_loss`.
