# FN-3: active flows expire while their packets wait

**Found by** a model tester of tenant functions.

**How it showed.** With the only backup paused for 11 s and `udp_s: 8`, 10 of 10 mappings changed.

**Cause.** Deadlines were compared with the clock although packets that would refresh them were waiting.

**Fix.** Lookups and sweeps use an expiry clock: the arrival time of the oldest waiting packet
([FN-1](FN-1-policer-after-stall.md)). New deadlines use the real clock. Stopping the one clock was rejected because it
falsifies the mapping log. A new primary delays its sweep for 0.25 s.

**Cost.** Entries stay while input is blocked. Packets that wait at a paused or cut-off neighbor are unknown to the
vswitch, and their flows can still expire (inferred).

**Test.** `IdleTimeoutTest.ActiveFlowsSurviveAPauseOfTheBackups` and `ActiveFlowsSurviveALongFailover`.

This fix caused [FN-24](FN-24-backdated-release.md) and [FN-25](FN-25-slow-reader-fills-table.md). Since the fix of the
latter, entries expire behind a blocked output again.
