# FN-25: a slow reader makes the opposite direction lose its new flows

**Found by** a model tester of the fix of FN-3, which caused it.

**How it showed.** A client read a backlog slowly and opened 50 flows/s, with `udp_s: 1` and a limit of 200 flows. 401 of
600 were dropped as `table_full`. Release 0.2.0 dropped none.

**Cause.** Input that waited for the reader stopped the expiry clock of the whole vswitch, for an unbounded time.

**Fix.** The expiry clock advances by the time for which input waits for an output without room. It does not jump to the
present, because the backlog of an outage also blocks the output briefly. Health checks still wait for the oldest packet.

**Cost.** This undoes a part of the fix of FN-3: a flow whose packets wait for a blocked output for longer than its idle
timeout expires, as in 0.2.0. Keeping only those flows would need the keys of packets that are still at the gateway.
An [attempt](FN-3-flows-expire-in-outage.md#behind-a-blocked-output) to confine that to vswitches near a limit was undone.

**Test.** `BlockedEgressTest.FlowsOfTheOppositeDirectionExpire` kept 100 idle flows without the fix.
