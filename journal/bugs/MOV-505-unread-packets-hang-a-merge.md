# MOV-505: unread packets behind a neighbor hang a merge

**Found by** a model tester of stress.

**How it showed.** About 200 kB waited in the vswitch after a sharded one, because a client did not read. A merge never ended, and with it a consolidation and its cancellation.

**Cause.** A merge removes its source once all its outputs are freed. The neighbor had logged its own outputs as edits, which pin that input until the client takes them.

**Fix.** A neighbor logs the outputs that pin the input of a retiring shard literally, as it does for a closing link, and frees the input. **Cost:** those outputs pass through its log once.

**Test.** `TransferEnd.AMergeEndsWhileItsOutputsWaitBehindTheNextVSwitch`

## An unavailable endpoint after the cut-over (fixed for consolidations)

**Cause.** A consolidation waited for all its moves, and the move of a merge for the removal of its source. That shard must stay until every sender has changed its route, because a cut-off gateway may hold packets for it.

**Fix.** If the merge of a consolidation makes no step for 30 s after its cut-over or its abort, its move ends as aborted, and names the endpoint. The consolidation continues, or its cancellation ends.
The map becomes stable without a move when the endpoint returns, as after a restore. A merge that an operator requested still waits, since nothing else depends on it.

Reporting the move as committed was rejected: the vswitch still has its former number of shards.

**Cost.** Such a consolidation takes 30 s longer. If it empties a switch next to the missing sender, it also waits up to 90 s for that, as before.

**Test.** `BlockedMergeTest.ConsolidationEndsWhileASenderMissesTheCutOver`, with and without a cancellation.

**Open.** An operator's merge still waits for the endpoint. `UnavailableGateway.KnownBugBlocksAMerge` is the expected failure.

Two ways to end that wait were considered, and neither was built. Reporting the move as committed is wrong while the vswitch has its former shards, and reporting it as aborted is wrong because the merge later takes effect.
Removing the source needs the target to take over its link from the missing sender, with that link's offsets, because only they show which of the sender's retained packets have been processed.
