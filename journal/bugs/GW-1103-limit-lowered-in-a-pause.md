# GW-1103: a limit that was lowered during a gateway's pause dropped the pause's backlog

**Found by** a model tester of [GW-925](GW-925-update-erases-the-policers-credit.md)'s repair.

**Symptom.** A tenant sent within its limit while the gateway was stopped, and the limit was lowered meanwhile. The gateway dropped 7,803 of 25,205 frames as `rate_limit`.

**Cause.** If the gateway read the update before the port, it credited the pause at the new rate. It also replaced the burst, which is all that covers a pause below 300 ms.

**Fix.** A lowered rate reaches the policer only when no unread frame can have arrived before the update, by the same estimate that gives frames their arrival times. A raised rate applies at once.
The delay is at most 1 s, because a flooded and overloaded gateway never ends its backlog. The pause's credit then covers the rest, as in GW-925.

On real processes, with 6,000 packets/s of a limit of 8,000, one run each:

| Pause | New limit | Sent | Lost before | After |
|---|---|---|---|---|
| 3 s | 500 | 18,200 | 0 | 0 |
| 3 s | 20 | 18,200 | 17,879 | 0 |
| 1.5 s | 100 | 9,200 | 8,811 | 0 |
| 0.25 s | 20 | 1,700 | 1,435 | 0 |

By inference, the first run read the port before the update.

**Rejected on paper.** Crediting the pause before each update: a raised limit would then get less than before, and a short pause nothing.

**Cost.** On a gateway that is over 5 ms late, a lowered rate applies 20 ms to 1 s after the update.

**Tests.** Three cases of `LoweredLimitTest` fail without the fix. They replace an expected failure that drove the policer alone, which has no arrival times.
