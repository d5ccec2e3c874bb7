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

## Behind a blocked output

**Fix.** Backpressure advances the expiry clock only while a function uses more than half of a limit: flows, memory,
a NAT's pool or a subscriber's quota. Below that, the clock waits for the oldest packet, as in an outage.

**What remains.** Above half of a limit, a flow of the backlog can still expire. The waiting packets are at the gateway, so
the vswitch cannot tell which entries they refresh. With bounded tables and an unbounded wait it must either expire some
or refuse new flows (FN-25). Keeping only the flows of the blocked direction was rejected on paper: the reply to any
flow can be in the backlog.

**Cost.** While an output is blocked, an idle entry also matches packets of the other direction. A burst of new flows that
is larger than half of a limit can be refused before the sweep has made room (inferred).

**Test.** `BlockedEgressTest.FlowsOfTheBacklogSurvive` and `FlowsOfTheBacklogSurviveAMove` failed without the fix.
`BlockedOutputTest.RetainedEntriesMakeNoLimitRefuseAFlow` covers each limit. The tests of FN-25 and FN-26 required expiry far
below any limit; their fixture now sets `limits.flows` to 150, and their assertions are unchanged.
