# OPS-53: a rebalance succeeded although its returns had aborted

**Found by.** A model tester, as a lead.

**Symptom.** `zinnia rebalance` exited with 0 and "no hotspot is left", and no replica had returned.

**Cause.** The next plan avoids the failed targets, so it has neither a move nor a blocker.

**Fix.** Each vswitch or attachment whose last return aborted is a blocker, which fails the operation.

**Cost.** None.

**Test.** `OperationResultsTest.RebalanceFailsIfAReturnMoveAborts`, for a vswitch.
