# OPS-741: `upgrade finalize` succeeded when a controller of 0.3.0 answered

**Found by** a model tester of the operator's tools. With one such controller first in `--endpoints`, the command printed "feature level 3 is active" and exited with 0,
and `upgrade status` said "done" beside processes of level 4.

**Cause.** The command trusted the target level of the controller that answered.

**Fix.** The target is the highest level of any listed process. If the answering controller's is lower, that is a blocker, and `finalize` sends it no request,
since it would activate its own level.

**Cost.** One more request. A cluster that runs 0.3.0 and 0.3.1 at level 2 cannot be raised to level 3 with this command.

**Test.** `CliTest.AnEarlierControllerDoesNotFinalizeAMixedCluster`.
