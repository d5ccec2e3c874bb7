# OPS-512: with `--gateways-in-place`, a machine was done without a restart

**Found by** a model tester of upgrades. The rollout finished 0.25 s after a command that restarted nothing.

**Cause.** A restart in place keeps the incarnation and raises no event, so the rollout took the absence of a drain for a restart.

**Fix.** Each execution of a switch has a random `execution_id`, and the rollout waits for another one or another version. An ID is compared only if both answers have the field, since an earlier controller omits it.

**Cost.** A restart in place without a change of version needs `--restart-optional` while the gateway or the controllers run 0.3.0.

**Test.** `RolloutTest.WaitsForARestartInPlace`, `test_a_restart_changes_the_execution_id`.
