# FN-1227: the port of a removed static mapping was not held

**Found by** a model tester of isolation, on real processes.

**How it showed.** With 64 ports, another subscriber had the outside endpoint of a static mapping 0.2 s after its removal, and received 10 of 10 replies for the former host.

**Cause.** Only the settings reserved a static port. The end of its sessions could not hold it: they are in the shard of the inside host, and a sweep ends them after the update.

**Fix.** From feature level 4 on, a table of each shard lists the static outside endpoints. Before its first allocation after an update, a primary gives each one that the settings lack the deadline of a hold.
The shard that has the pool address then writes an ordinary hold, which transfers. It checks again after each cut-over, because the two shards of a transfer can apply the update on different sides of it.

**Rejected on paper.** Comparing two configurations in memory needs no table, but a backup would repeat the holds whenever it became primary.

**Cost.** One entry for each static mapping in each shard, and a pass over them after each update and cut-over. One predictable branch for each batch. Neither was measured.
The table has a bound, because no memory limit counts it: a removed port is not held while over 16,384 are static or held. An empty restart loses it, like every hold.

**Test.** `RemovedStaticMappingTest.ItsPortIsHeld` and `ASecondRemovalRestartsTheHold` fail without the fix. The tester's script passes with it.
`NatTest.RandomTrafficAndChangesLeakNothingAndReplicate` expects the one further entry.
