# MOV-1201: bursts every 200 ms pass for an ignored route (open), and MOV-1440

**Found by** two model testers of the fixes of MOV-1063 and MOV-1330.

**MOV-1440 (fixed).** MOV-1063's longer proof let 12 of 26 feasible drains abort with round trips of 40 to 180 ms. That build lacked MOV-1330's fix. With it, the same script passed 20 of 20 drains at 100 to 300 ms, on a less loaded machine. The cost remains: a withdrawal takes about 5.5 s instead of 2.6 s at 150 ms over narrow links, and 6.5 s instead of 3.9 s at 300 ms.

**MOV-1201.** A tenant sends for 10 ms of every 200 ms, from 32 outer ports, to two healthy gateways. 7 of 18 drains then abort without a loss. With even traffic, or a period of 300 ms, none of 8 does.

**Cause, from the source.** `is_route_ignored()` applies the silence of an earlier presence to the present. A presence that is sent over 100 ms after a burst makes the next burst look like proof. With the heartbeat's own period, that recurs every time.

**No fix was built.** Counting only ports from before the presence's arrival needs that decision at its arrival, since continuous traffic refreshes every port afterwards. A mistake there would withdraw the only route that the routers use. There is no test.
