# GW-518: frames that a client had to hold exceeded the burst

**Found by** a model tester of lanes.

**Symptom.** A lane's addition or drain dropped about 3,000 frames of a tenant at 80% of its contract, as `rate_limit`.

**Cause.** The client holds moving flows until a flush record's echo, and no lane credited that wait.

**Fix.** For 10 s after a new lane map, every stream lane keeps the tokens that overflow its bucket. `credit_pause` was rejected: it adds the whole rate, so a client could double its contract by reconnecting. A takeover credits the time since the replaced gateway's last datagram, up to 10 s, instead of a fixed 1.5 s.

**The `policer` function** still dropped the held frames, because they had no arrival interval. In those 10 s, a read of 32 KiB or more now counts as the backlog of a pause that began with the lane change.
An interval for every frame was rejected on paper: it would delay each expiry by 10 s after every lane change, and after the slice's creation.

That fixed an addition, but a drain to one lane still lost 6,135 frames. With two links left, the policer no longer kept a history of its unused rate. It now does so whenever a port has lanes.

**What remains.** Held frames of under 32 KiB still count as one burst at a `policer`, which matters if its burst is smaller. `LanePolicer.KnownBugFewHeldFramesExceedASmallBurst` shows it with a burst of 10 packets.
The receiving lane cannot tell such frames from any small batch, so a lower threshold has the cost of the rejected design. A fix needs the client, or the lane that got the flush record, to say how long the frames were held.

**A further attempt** gave every frame of those 10 s the interval, but kept the time record's watermark at the present, so that no expiry waits. The expected failure then lost nothing with all 8 seeds.
But the policer also admitted a sender's own burst of 273 packets, with a burst of 150: `LanePolicer.BurstOfStalledSenderIsDropped` failed with all 8. That was undone.
Limiting it to flows that are new to the lane was not built: it would still exempt every new flow from `new_flows_per_s`'s burst, also after a slice's creation.

**Cost.** After a lane change, a burst can be up to 10 s of the unused rate. The mean rate is unchanged. While a lane reads such backlogs, for up to 20 s, expiry and failing health checks wait, and `queue_delay_ms` exempts the frames, as after a gateway's pause.

**Test.** `LaneRateTest.RateThatIsUnusedAfterALaneChangeAdmitsHeldFrames` and `ABacklogAfterALaneChangeMayHaveArrivedSinceThatChange`. The history behind a last lane was tested only on real processes. The takeover's credit has no test in the project.
