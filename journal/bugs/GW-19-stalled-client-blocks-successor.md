# GW-19: a TCP client that stalled and then died blocked its successor

**Found by** a model tester of the dependencies.

**Symptom.** After a stall of 30 s and the loss of the client's machine, the next client was still refused 121 s later.

**Cause.** The gateway waited for three unanswered probes. For a closed window Linux sends window probes instead of keepalives, and doubles
their interval up to 120 s.

**Fix.** The gateway writes no more than the client's window, so the kernel keeps sending keepalives. It polls for a reopened window,
at intervals from 50 µs to 10 ms. The script's successor was served after 3 s.

**A first fix** let a peer replace any client that had been silent for 4 s. That included a live one between two window probes, and so weakened the promise.
`TCP_RTO_MAX_MS` was not tried: it needs Linux 6.15, and would also shorten the partition that a connection survives.

**Cost.** Output to a Python client on loopback fell from 2.10, 2.05 and 1.36 Gbit/s to 1.07, 1.15 and 1.55, at a load average of about 300 on 32 cores.
The socket's send buffer no longer holds a slow client's backlog in addition to the link's queue. A TCP attachment needs one more descriptor.
A client that shrinks its window would still get window probes (inferred); Linux did not in eight traffic patterns.

**Tests.** `test_the_tenant_replaces_a_connection_that_died_with_a_closed_window`. `test_a_live_client_with_a_closed_window_is_not_replaced` fails with the first fix.
