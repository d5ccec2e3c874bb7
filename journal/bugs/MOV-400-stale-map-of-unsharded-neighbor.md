# MOV-400: a switch keeps an outdated shard map of a vswitch whose `sharding` was removed

This is a product bug that violates P2. It is no queue overflow and no error of the checker.

**How it showed.** `zinnia-simulator --seed 1252 --moves 100 --transfers --trace` reports
`P2.packet_loss: packets 3591 to 3939 from side 1 of slice1, sent from 4433637 us, were lost outside any fault window`.
With `--keep-going`, 183 packets are lost, all sent from `wan` between 4.434 s and 4.948 s. None arrives later.
No counter records them. In the statistics of every switch, read every 10 ms from 4.4 s to 5.5 s, the slice's only drop reason is `nat_no_mapping`,
a few per primary, which the tenant's unsolicited packets are expected to cause.

**What the trace shows.** The slice is `lan - v0 - v1 - v2 - wan`.

| Time (s) | Event |
|---|---|
| 4.088 | An update removes the `sharding` of `v0`, which starts a merge of `v0:1` (endpoint 10051) into `v0:0`. |
| 4.105 | A move has removed the replica of `v0:0` from switch `s2`. The map of `v0` is at version 69, with two shards. `s2` keeps a replica of `v2`, which is no neighbor of `v0`. |
| 4.177 | The merge commits with map version 74, and endpoint 10051 is deleted. |
| 4.406 | A split of `v1` starts `v1:1` on `s2`. It opens links to both former shards of `v0`, with map version 69. |
| 4.434 | The split cuts over. The first lost packet is sent. |
| 4.538 | The next transfer, from `v1:1`, reports `blocking_peer_id: 10051`. |
| 4.999 | A requested move makes `s6` the primary of `v1:1`. It has map version 74, and no link to 10051. |
| 5.032 | Later packets of the affected routes arrive, and the checker reports the gap. |

The faults of that period are a cut of `s2` for 3.6 ms at 4.489 s, a pause of a controller, and a crash of `s4` at 4.988 s. All start after the first lost packet was sent.

**Cause.** `remove_shard_map` moves the last map to `former_shards`, and `add_forwarding_entry` (`src/reconciler/distributor.cc`) then sends no group for that vswitch.
`ForwardingTable::apply_entry` replaces a group only by one of a higher version, so a switch keeps whichever map it last received.
The controller waits until the present neighbors have the last map, but not for other switches that hold a part of the slice.

**Inferred, not observed.**

- `v1:1` queued the packets of the buckets of `v0:1` in its link to 10051, and they were discarded with that link. The trace does not follow single packets.
- No fault is needed. A move, a repair or a failover that puts a neighbor's primary on such a switch should have the same effect as this split.
- Those buckets stay blocked until that primary leaves the switch, or the vswitch gets `sharding` again.

Model testers later showed it on real processes without a fault, at a gateway and after a move. Three quarters of a sender's flows stopped, and no drop was counted.

**Fix.** `add_forwarding_entry` sends `former_shards`, which has one member and the highest version, as the group of a vswitch without `shards`. Seed 1252 then passes.

**Cost.** One more group in the entry of such a vswitch.

**After a restore** from before the removal, the store had no `former_shards`. A test with fake switches showed that the entry then had no group again.

**Failed attempt.** An entry without a group erased a map of several shards if its placement version was later. The fuzz target `transfers` then failed, because its fabric sends a map and a placement in separate entries.
A missing group is no evidence that the shards are gone, so the change was reverted.

**Second fix.** The vswitch's outline, which its switches return, carries `former_shards`, and the adopting `apply` takes it. The forwarding table is unchanged.

**Tests.** `ReshardingTest.AVSwitchWithoutShardingRemainsAGroupOfOne` and `RestoredSplitTest.KeepsTheLastMapOfAVSwitchWhoseShardingWasRemoved`
