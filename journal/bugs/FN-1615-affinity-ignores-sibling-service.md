# FN-1615: affinity cannot span services

**How it showed.** IKEv2 starts on UDP port 500 and continues on 4500. With four backends, 149 of 200 clients changed their backend.

**Cause.** An affinity's key has the service's ID, and no setting joined two services.

**Fix.** With `shared_affinity`, a new flow also writes the affinity of each other such service of its address that has the backend's address. Lookups, timeouts, health and transfers are unchanged.
One entry per group was the alternative. It needs a new entry format, and a rule for groups whose services have different timeouts or backends. Groups across addresses were left out, because a client among the backends is steered by the service's address.

**Cost.** One entry and one write per sharing service, for each new flow.

**Test.** `LoadBalancerTest.ServicesWithASharedAffinitySelectOneBackendAddress`, whose third service shows the former behavior.
