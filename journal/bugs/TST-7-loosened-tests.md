# TST-7: tests that were loosened after failures

**Found by** a review of the tests' history.

| Test | State |
|---|---|
| Function faults had a failure timeout of 1,000 ms | They now also run with the default. Only the name of the faulting switch is then left open. 16 of 16 runs passed on a loaded machine. |
| Any `Partition.*` test could catch `follow_past_term` | `Partition.ConstrainedElection` must. `Partition.QuorumLoss`, the original, does not catch it. |
| The floating-address tests have a failure timeout of 1,000 ms | Restored to the default. |
| `drain-large-tenants` has no meter | Restored. Reading its 6 million entries takes about 6 minutes. It passed once, on efbd308. |
| `--compare-moves` misses stalls of 100 ms | The original was wrong, and [a review](../second-review-of-changed-tests.md) accepted the present test. `QueuesOnlyWhatArrivesInOneRoundTripPlusThreeMilliseconds` covers such stalls. |
| The audit isolates a site for only 20 s | **Not restored.** That schedule needs separate machines. |
