# MOV-505: unread packets behind a neighbor hang a merge

**Found by** a model tester of stress.

**How it showed.** About 200 kB waited in the vswitch after a sharded one, because a client did not read. A merge never ended, and with it a consolidation and its cancellation.

**Cause.** A merge removes its source once all its outputs are freed. The neighbor had logged its own outputs as edits, which pin that input until the client takes them.

**Fix.** A neighbor logs the outputs that pin the input of a retiring shard literally, as it does for a closing link, and frees the input. **Cost:** those outputs pass through its log once.

**Not covered.** After its cut-over, a merge still waits for an unavailable shard, neighbor or gateway, and a consolidation waits for that merge.

**Test.** `TransferEnd.AMergeEndsWhileItsOutputsWaitBehindTheNextVSwitch`
