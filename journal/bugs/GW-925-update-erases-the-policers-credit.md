# GW-925: an update of `limits` erased the ingress policer's credit

**Found by** a model tester of clients. A gateway got a raised `limits.flows` while it read the backlog of a pause, and dropped 10,000 of 15,000 conforming frames as `rate_limit`.

**Cause.** Any change of `limits` replaced both token buckets, with the credits of pauses, of a slow gateway and of a lane change.

**Fix.** An unchanged rate keeps its bucket. A changed one keeps those credits.

**Cost.** A tenant whose rate is lowered can exceed it once by such a credit. An update of other limits no longer refills the burst.

**Test.** Nine cases of `UpdatedPolicerTest` fail without the fix. The tester's script lost none of 194,698 packets.

**A regression (GW-1060),** found by a model tester of the fix. The first version kept the credits unscaled. A flood below a high limit earns the credit of a slow gateway without a bound, and so sent 150 times its lowered limit.
That credit is now at most 10 s of a lowered rate: `IngressPolicerTest.ALoweredRateStopsAFloodThatWasBelowTheFormerOne`.

**GW-1103,** found by a model tester of that repair. It had also scaled the other credits down with a lowered rate, and halved what three tests required. Only the bound was needed, so those credits and tests are restored.
The tester's case has [its own entry](GW-1103-limit-lowered-in-a-pause.md).
