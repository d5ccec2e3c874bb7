# FN-3: active flows expire while their packets wait

**State.** Fixed at feature level 3.

**Found by** a model tester of tenant functions.

**How it showed.** With the only backup paused for 11 s and `udp_s: 8`, 10 of 10 mappings changed.

**Cause.** Deadlines were compared with the clock although packets that would refresh them were waiting.

**Fix.** Lookups and sweeps use an expiry clock: the arrival time of the oldest waiting packet
([FN-1](FN-1-policer-after-stall.md)). New deadlines use the real clock. Stopping the one clock was rejected because it
falsifies the mapping log. A new primary delays its sweep for 0.25 s.

**Cost.** Entries stay while input is blocked. Packets that wait at a paused or cut-off neighbor are unknown to the
vswitch, and their flows can still expire ([FN-43](FN-43-flows-expire-behind-silent-neighbor.md)).

**Test.** `IdleTimeoutTest.ActiveFlowsSurviveAPauseOfTheBackups` and `ActiveFlowsSurviveALongFailover`.

This fix caused [FN-24](FN-24-backdated-release.md) and [FN-25](FN-25-slow-reader-fills-table.md). After the fix of the
latter, entries expired behind a blocked output again.

## Behind a blocked output

A flow whose packets waited for a blocked output for longer than its idle timeout expired, as in 0.2.0.

**Failed attempt.** Backpressure advanced the expiry clock only while a function used more than half of a limit. Flows of
the backlog survived, but idle entries did too. A firewall admitted packets long after their flow's timeout
([FN-37](FN-37-slow-reader-keeps-firewall-open.md)), and a NAT ran out of ports
([FN-38](FN-38-slow-reader-exhausts-nat-address.md)). Those are worse, so the attempt was undone.

The waiting packets were at the gateway, so no rule for the clock could tell which entries they refresh.

**Second failed attempt.** The vswitch *read ahead*: once input had waited 0.5 s for a slow receiver and some deadline had passed, it
processed the backlog into the output's queue. The backlog's flows survived. But their timeouts then ran while the outputs waited, so
replies found no mapping ([FN-47](FN-47-read-ahead-expires-requests.md)), and health checks had to wait for that queue
([FN-48](FN-48-outputs-delay-health-checks.md)). It also let entries expire 0.75 s late. It is undone.

## Behind a saturated path

The expiry clock kept running while the path was the limit.

**Failed attempt.** The first version of reading ahead applied there too. A move away from the saturated machine then had to copy the queue over that
path. On real processes, with 60 Mbit/s offered to an uplink of 20, the move took 15.2 instead of 11.9 s, and 56,382 packets overflowed instead
of 40,969 (one run each). Four simulation tests failed, one with delays of 9.5 s against its limit of 8 s.

## The fix of both, at feature level 3

**Cause.** One clock decided both what a packet matches and what is deleted. Each attempt above traded one for the other.

**Fix.** A lookup uses the packet's arrival, deletion uses the inputs' watermark, and a limit reclaims overdue entries. See
[arrival times in the stream](../arrival-times-in-the-stream.md).

**Cost.** Overdue entries take memory until the backlog is read. A vswitch at a limit can still lose them.

**Tests.** `IdleTimeoutTest.FlowsOfTheBacklogSurvive` and `AFlowSurvivesBehindASaturatedPath`, which were the expected failures.
