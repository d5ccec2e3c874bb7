# FN-3: active flows expire while their packets wait (fixed; given up behind a saturated path, after a built attempt failed)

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

**Fix.** The vswitch reads the packets. Once input has waited 0.5 s for a slow or stalled receiver and some deadline has passed, it processes
the backlog into the output's queue, up to the length of an ingress queue, and continues so until the output has room. The
outputs are logged as edits, so the gateway still retains them. The expiry clock passes unread input only while that queue is
full. Such input exceeds the promised queue, and is admitted at the times at which a queue that drops would admit packets.

**Cost.** Behind a lasting slow reader, each vswitch with expiring entries adds one queue length of delay, and its move or repair copies
that queue, as a router's does. At the start of a blockage, an entry can expire 0.75 s late, plus the time to read the backlog.
Health checks would have timed out in the longer queue, so they now wait for it.

**Test.** The three tests of `QueuedBacklogTest` failed without the fix. They replace an expected failure that sent 14 MB into a
queue of 4 MiB, where the gateway dropped the refreshing packets.

## Behind a saturated path

**Open.** The expiry clock keeps running while the path is the limit, and for the first 2 s of a silent receiver.

**Failed attempt.** The first version read ahead there too. A move away from the saturated machine then had to copy the queue over that
path. On real processes, with 60 Mbit/s offered to an uplink of 20, the move took 15.2 instead of 11.9 s, and 56,382 packets overflowed instead
of 40,969 (one run each). Four simulation tests failed, one with delays of 9.5 s against its limit of 8 s.

**Test.** `IdleTimeoutTest.KnownBugAFlowExpiresBehindASaturatedPath`, an expected failure.
