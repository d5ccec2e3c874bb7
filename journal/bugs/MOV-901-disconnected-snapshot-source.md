# MOV-901: a copy waited 30 s for a backup that had just lost its controllers

**Found by** a model tester of the core.

**Symptom.** A backup's control connections were cut less than 3.5 s before a move or a repair. The move failed after 30 s with "the copy stopped making progress", and the repair took 30 s longer.

**Cause.** The backup still counted as connected, and became the snapshot source. It never got the placement that names the learner, so it ignored the requests.
A source failed only if the primary could not reach it.

**Fix.** A backup also fails as a source if no controller reaches it, and it has not reported the present placement. The next attempt takes another source.

**Cost.** The first attempt still waits for the 3.5 s of the silence timeout. A source that has the placement keeps serving without a controller, but its copy starts again if the placement changes meanwhile.

**Tests.** `SnapshotSourceTest.IsReplacedIfItLosesItsControllersBeforeThePlacement`, and `IsKeptIfItLosesItsControllersAfterThePlacement` for the other direction.
