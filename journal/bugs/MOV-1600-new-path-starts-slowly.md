# MOV-1600: a new path started with a small window

**Symptom.** `distant-gateway-drain.yaml` drains a machine while 560 Mbit/s arrive from a gateway 150 ms away. It lost about 3,000 packets on idle cores, and 80,000 on busy ones.

**Cause.** A path started with 2 MiB, or 1 MiB if its first answer took over 100 ms, and grew by 6 to 17% per round trip. Only a *reduced* window was passed on.
The gateway also sent its 10 MB in flight again, although the former primary relayed them.

**Fix.** The window is set for 1.25 times a rate that the route is known to carry.

| Event | Source of the rate |
|---|---|
| The receiver moves or fails | The sender's former path |
| The sender moves, or restarts in place | The handoff record or the saved state. `Bottleneck` has a further field at its end, which 0.3.1 ignores. |
| The sender fails, from 16 ms of RTT | The successor's first acknowledgement: what the peer has received beyond the successor's own knowledge was in flight. |
| A capacity proof | The proven rate, which also covers logs and the sum of several moves |

More than 1 MiB in flight is adopted instead of being sent again. The window also [doubles per round trip](../noise-or-congestion.md#growth) until a queue or loss appears.

Doubling alone is not enough. Without the third row, a failover added 634 ms in virtual time, and with it under 220. The proof alone is not enough either:
`shares_congested_link` takes nearly every long path for congested, because such a path ends a clean period each second, and so the proof covers only the way to the target.

**Cost.** A flight that was inferred from an acknowledgement includes what a later hop has yet to free, so that window can be too large by the round trips of the chain.

**Tests.** `DistantGateway.*` in the simulator, and `NoisyPath.SuddenRateOnALongPathTakesFewRoundTrips`.
