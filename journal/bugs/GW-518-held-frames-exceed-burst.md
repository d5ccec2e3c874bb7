# GW-518: frames that a client had to hold exceeded the burst

**Found by** a model tester of lanes.

**Symptom.** A lane's addition or drain dropped about 3,000 frames of a tenant at 80% of its contract, as `rate_limit`.

**Cause.** The client holds moving flows until a flush record's echo, and no lane credited that wait.

**Fix.** For 10 s after a new lane map, every stream lane keeps the tokens that overflow its bucket. `credit_pause` was rejected: it adds the whole rate, so a client could double its contract by reconnecting. A takeover credits the time since the replaced gateway's last datagram, up to 10 s, instead of a fixed 1.5 s.

**Open:** the held frames get no arrival interval, so a `policer` function still drops them. The new lane does not know when the wait ends, and 10 s of delayed watermarks would delay every expiry.

**Cost.** After a lane change, a burst can be up to 10 s of the unused rate. The mean rate is unchanged.

**Test.** `LaneRateTest.RateThatIsUnusedAfterALaneChangeAdmitsHeldFrames`. The takeover's credit has no test in the project.
