# GW-77: the repair of a lost route needs a controller

**Symptom.** With the only controller paused, the active gateway lost its BGP session and its route. Ingress had not resumed after 30 s. At 558fa266 a takeover restored it in 2.5 s.
With a controller, the attachment also stays if the only standby has a smaller MTU.

**Cause.** The fix of GW-69 replaced that takeover with a move, which a controller starts and which needs the target's proofs.

**Status.** Open. A takeover after a timeout would bring GW-69 back. A fix needs a trial announcement that two gateways can start and end alone; it has not been attempted.
