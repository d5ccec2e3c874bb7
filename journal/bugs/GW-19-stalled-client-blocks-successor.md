# GW-19: a TCP client that stalled and then died blocked its successor

**State.** Fixed with `CAP_NET_ADMIN` or from Linux 6.15 on. Given up without both, after two attempts failed.

**Found by** a model tester of the dependencies.

**Symptom.** After a stall of 30 s and the loss of the client's machine, the next client was still refused 121 s later.

**Cause.** The gateway waits for three unanswered probes. For a closed window Linux sends window probes instead of keepalives, and doubles
their interval up to 120 s.

**Fix.** While output waits, the gateway switches `TCP_REPAIR` on and off once a second, which sends a window probe. Three unanswered
ones let a successor in. The kernel does not count these probes, so they shorten none of its timeouts.

**Second fix.** That needs `CAP_NET_ADMIN`, which the packaged unit has. Without it, the gateway sets `TCP_RTO_MAX_MS` to 1 s while the window is closed.
It raises that limit again after three unanswered probes (GW-56), because 15 end the connection. A gateway that is paused for 15 s of a partition therefore loses that client.
The test is `namespaces.unprivileged_stream`.

Two earlier attempts were undone:

1. A peer could replace any client that had been silent for 4 s. That included a live one between two window probes, and so weakened the promise.
2. The gateway wrote no more than the client's window, so that the kernel kept sending keepalives, and polled for a reopened window. The successor
   was served after 3 s. But live clients lost frames after [a lost window update](GW-38-lost-window-update.md) or
   [a long partition](GW-39-partition-with-closed-window.md), which is worse than this bug. Polling for 100 closed windows also took 10% of a core (one run).

Not tried: the second attempt with an acknowledgement elicited every 200 ms.

**Tests.** `test_the_tenant_replaces_a_connection_that_died_with_a_closed_window` is an expected failure only without both.
`test_a_live_client_with_a_closed_window_is_not_replaced` fails with the first attempt, and `test_the_gateway_probes_a_closed_window` with the second.

**Why the rest stays.** A successor may replace only a client that has failed to answer, and without both features the gateway cannot make the kernel ask.

| Further option | Objection |
|---|---|
| `TCP_USER_TIMEOUT` shortens the next probe's interval. | Not built. It also ends a live connection when it expires, so each pause of the gateway would lose a slow client. |
| A second connection to the client's address | Not built. A live client behind a firewall or a NAT is as silent as a dead one. |

Refusing TCP attachments on such a gateway would stop working slices for a delay that loses no frame of a live client.
