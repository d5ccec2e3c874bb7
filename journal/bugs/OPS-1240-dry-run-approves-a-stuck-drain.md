# OPS-1240: a dry run approved a drain that could not finish

**Found by** a model tester of the operator's tools. `drain --dry-run` and `rollout --dry-run` exited with 0, and the drain failed after 5 to 90 s, in five cases: after a restore that lacks a running slice (for a switch and for a gateway) or an update, and beside a vswitch without a majority (for its primary's switch and for its gateway).

**Cause.** A dry run took only the planner's blockers. The planner omits a vswitch that is busy, plans an unconfirmed one like any other, and does not know the endpoints that the store lacks.

**Fix.** `add_predicted_blockers()` names those for a dry run. The real drain is unchanged, and waits for them to end.

**Cost.** During a recovery, or for a few seconds after a restore, a dry run reports a blocker that a drain would outlast. A rollout repeats its dry run for 15 s.

**Tests.** `RestoredOperationTest.ADryRunNames*`; the two of endpoints that the store lacks were seen to fail without the fix. All five cases of the tester's script failed without it, and hold with it.
