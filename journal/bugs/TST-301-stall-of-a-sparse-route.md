# TST-301: the liveness checker took a queued route for a stalled one (fixed)

**Found by** `zinnia-simulator --transfers`, seeds 88 and 217.

**Symptom.** "No packet from side 0 has arrived" for 2 s, although the switches reached each other.

**Cause.** The checker, and not a transfer. A sharded slice promises order only for each of the tenant's 16 routes, so the checker asked for a delivery on each route every 2 s.
Both seeds have a saturated link of 2.5 MB/s with seconds of backlog, and eight of the routes have few flows. Throughout the reported stall, that side delivered 250 to 800 packets/s
in seed 88, none of them sent later than the waiting one. Seed 217 had one gap of under 0.4 s, for a fault.

**Fix.** A route makes progress with the delivery of any packet that was in the slice when its wait began. Those are finitely many, so a stopped route is still reported, 2 s after the last of them.
Nothing changes for a slice with one route.

A wrong guess: counting only packets with a lower sequence number. Seed 88 then failed at 14.7 s, where a vswitch had queued 1.7 MB of one shard's later packets before the other's.

**Cost.** The checker does not bound how unevenly two shards share a saturated link.

**Tests.** `StallDetection.ARouteBehindTheBacklogOfOthersIsNotStalled` fails without the fix, and `AStoppedShardIsStalledWhileTheOtherDelivers` shows that a stall is still seen.
Both seeds pass on the commit that had failed, with only the checker changed.
