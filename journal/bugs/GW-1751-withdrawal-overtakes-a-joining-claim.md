# GW-1751: a drain right after an announcement reordered a flow

**Found by** the simulator with `--vxlan-lanes`. It was not reproduced on real processes.

**Symptom.** A gateway announced its route, was drained 0.4 s later, and withdrew after 1.4 s. A frame that it had held for 0.8 s arrived behind a later one from another gateway.

**Cause.** The frame's claim had `RANK_JOINING`, which yields to every other claim of its port. The withdrawal waited 100 ms for such claims to end, and did not check that they had.

**Fix.** A planned withdrawal waits while a lane that holds all its leases has such a claim. A lane with an unavailable shard does not count, because the route serves all tenants.

**Cost.** The drain lasts as long as the claim.

**Test.** `AnycastRoute.APlannedWithdrawalWaitsForTheClaimsOfTheAnnouncement`. The failing seed passes with the fix.
