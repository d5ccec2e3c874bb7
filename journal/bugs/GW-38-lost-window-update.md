# GW-38: a lost window update stalled a TCP client for 1 s and lost frames

**Found by** a model tester of gateways. The second attempt at [GW-19](GW-19-stalled-client-blocks-successor.md) introduced it, and was never released.

**Symptom.** A client at 67 Mbit/s paused for 100 ms, and its segments were dropped for 20 ms when it resumed. Output stalled for 1 s in 9 of 10 rounds,
and 10,438 and 12,057 of 84,650 frames were lost as `queue_full`. 7ed4113 resumed after 0.2 s and lost none.

**Cause** (inferred). The gateway wrote nothing beyond the window, so the kernel sent no window probes. A window update is never retransmitted.
Only the next keepalive, after 1 s, found the open window, and the link's queue holds 0.5 s.

**Fix.** The attempt is undone. **Cost.** GW-19 is open again.

**Test.** `test_the_gateway_probes_a_closed_window` checks the kernel's probe timer, since the stall's duration would depend on the machine's load.
