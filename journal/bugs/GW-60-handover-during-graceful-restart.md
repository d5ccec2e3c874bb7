# GW-60: a handover during a BGP graceful restart lost all ingress

**State.** Fixed. It was a regression from GW-52, and never released.

**Found by** a model tester of the gateway fixes.

**Symptom.** The active gateway's bgpd stopped while the tenant was silent. The standby took over, the router kept preferring the stale route, and
4,014 frames in a row were lost while the slice was `protected`. 7ed4113 lost none.

**Cause.** The gateway took 1.5 s without ingress for a withdrawn route.

**Fix.** The loss of the session counts only with evidence that packets are lost: the remote endpoint answers a ping from the machine's address and not one from the
floating address, the next hop answers no neighbor probe, or the machine's packet filter drops egress. The script then lost 0 of 4,021.
Undoing that part of GW-52 would have left every stopped bgpd without a takeover.

**Cost.** Without a session and without ingress, an attachment sends up to eight pings and four neighbor probes per second. If the remote endpoint answers no ping
and the next hop is intact, a stopped bgpd causes no takeover, as in 7ed4113. An endpoint that filtered only the floating address's pings still caused the wrong takeover (GW-69).

**Test.** `namespaces.bgp_session_loss`. It replaces a test of GW-52 that kept the route and expected the takeover.
