# MOV-506: a link between shards holds less than 0.5 s

**Found by** a model tester of suspected losses.

**How it showed.** The receiving shard paused while 0.45 s of the contract arrived in 64-byte frames for a static mapping. 23,631 of 88,816 frames were dropped as `queue_full`.

**Cause.** Each datagram on that link has a 32-byte `SiblingPacketHeader`, which counted toward the limit.

**Fix.** No relayed frame is shorter than that header, so such a link gets the limit of twice the contract. An exact exemption would also have to enter the limits of unfreed bytes and of the receiver.

**Cost.** With large frames, the queue can take twice the memory. Its maximum stays 1 GiB.

**Test.** `ShardMapTest.ALinkBetweenShardsHoldsHalfASecondOfSmallFrames`
