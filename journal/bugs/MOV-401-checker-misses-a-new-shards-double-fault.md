# MOV-401: the checker misses the double fault of a new shard

**How it showed.** `P1.state_lost: slice2/v1:2 raised StateLost without a double fault`.

    zinnia-simulator --seed 1413 --moves 100 --transfers --trace

**What the trace shows.** The shard did lose two of its three members.

| Time (s) | Event |
|---|---|
| 31.5595 | s6 crashes silently, and runs again at 31.5632. |
| 31.5653 | A split creates `v1:2` (ID 850002) on s4, s6 and s3. The record names the incarnation of s6 that has crashed. |
| 31.5665 | s3 crashes silently. |
| 31.9830 | The shard is fenced. Its primary on s4 is the only member left. |
| 31.9846 | s4 becomes the survivor, with `state_loss_count: 1`. |

The shard's first transfer (43) never left `PHASE_PREPARING`, so the shard owned no bucket and no flow state was lost.
`StateLost` is the documented result for a shard whose two backups restart ([MOV-71](MOV-71-shard-loses-both-backups.md)). For the operator it is a false alarm.

**Cause (inferred from the code; the tracker's state was not inspected).** `ProtectionTracker::follow_vswitches()` counts a new shard's member as lost if `is_registered()` is false for its switch.
That asks whether the switch's running process is registered, not whether it is the incarnation in the shard's record. The controllers knew of s6's restart by 31.5687, at most 3.4 ms after the creation.
If the tracker first saw the shard after that registration, it counted only s3.

**Fix.** The controller raises no `StateLost` for a shard that owns no bucket and is no end of an armed transfer. Its generation still rises, so a running copy aborts. The checker is unchanged.

**Test.** `ReshardingTest.AShardWithoutBucketsLosesNoState`
