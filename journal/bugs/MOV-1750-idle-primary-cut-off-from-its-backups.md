# MOV-1750: a primary that was cut off from its backups while idle stayed for 2 s

**Symptom.** In the simulator, a cut between a primary and both backups after 20 ms without a record stopped the vswitch's next packets for 2.3 to 2.4 s. With traffic across the cut it took under 150 ms.
Two tests passed, and a mutation was caught, only because their cut followed the last packet of their setup within a few milliseconds. A [change of hedging](../logs-on-events.md) ended that.

**Cause.** A backup probes its primary when a steady stream stops, when a neighbor asks, and otherwise every 2 s. The primary still answered its neighbors' probes, so they asked nobody.

**Fix.** A primary of a set of three that reaches no backup sends them a `Suspicion` of itself through each neighbor, every 50 ms. A backup then probes it, so the election still rests on the backups' own verdicts.
The message and its relay exist in 0.3.1, whose backups ignore it.

A sender could instead ask the replicas whenever its packets make no progress. That would also happen behind every slow reader, and add probes to an overload.

**Cost.** Two messages per neighbor every 50 ms, while both backups are unreachable. If every neighbor is on the primary's own switch or lacks a path to the backups, the 2 s remain.

**Test.** `Partition.IdlePrimaryLosesOnlyItsBackups` had a worst delay of 2,164 ms without the fix. The mutation is `omit_isolation_report`.
