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

**Open.** A flow whose packets wait for a blocked output for longer than its idle timeout expires, as in 0.2.0.

**Failed attempt.** Backpressure advanced the expiry clock only while a function used more than half of a limit. Flows of
the backlog survived, but idle entries did too. A firewall admitted packets long after their flow's timeout
([FN-37](FN-37-slow-reader-keeps-firewall-open.md)), and a NAT ran out of ports
([FN-38](FN-38-slow-reader-exhausts-nat-address.md)). Those are worse, so the attempt was undone.

The waiting packets are at the gateway, so the vswitch cannot tell which entries they refresh. With bounded tables and an
unbounded wait it must either expire some or refuse new flows (FN-25). Keeping only the flows of the blocked direction was
rejected on paper: the reply to any flow can be in the backlog.

**Test.** `BlockedEgressTest.KnownBugFlowsOfTheBacklogExpire`, an expected failure.
