# MOV-501: a transfer awaits only one of a neighbor's links

**Found by** model testers of shards and of stress, independently.

**How it showed.** A router had two links to a sharded vswitch, and one had a backlog. A split or merge succeeded, dropped thousands of packets as `wrong_shard`, and reordered others.

**Cause.** Each link has its own route barrier. `describe_lagging_endpoint()` accepted a sender once any link had passed it, which the idle one did at once.

**Fix.** The lowest map version among all links to the source counts. A checkpoint that removes a shard likewise withdraws the queue of every link to it, not only of the first.
The other lookups of a first link concern an attachment, a lane or a sibling, which have one link, or a peer's generation, which all its links share.

**Cost.** A transfer lasts until the slowest link has passed its barrier.

**Test.** `ReshardingTest.ATransferWaitsForEveryLinkOfASender`. The withdrawal, which affects only a drop counter, has no test.
