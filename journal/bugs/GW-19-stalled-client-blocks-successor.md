# GW-19: a TCP client that stalled and then died blocked its successor

**Found by** a model tester of the dependencies.

**Symptom.** After a stall of 30 s and the loss of the client's machine, the next client was still refused 121 s later.

**Cause.** The gateway waited for three unanswered probes. For a closed window Linux sends window probes instead of keepalives, and doubles
their interval up to 120 s.

**Fix.** A permitted peer also replaces a client from which no segment has arrived for 4 s. The script's successor was served after 4 s.
Data counts as well as acknowledgements, so that a client which only sends is safe. `TCP_RTO_MAX_MS` was not tried: it needs Linux 6.15, and
would also shorten the partition that a connection survives.

**Cost.** A live client that neither reads its backlog nor sends for about 10 s can be replaced by another permitted peer. Between two probes
the gateway cannot tell it from a dead one.

**Tests.** `test_the_tenant_replaces_a_connection_that_died_with_a_closed_window`, and `test_a_client_that_only_sends_is_not_replaced` as a guard.
