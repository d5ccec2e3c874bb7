# OPS-514: `rollout --machine` could not resume after its failed machine was deleted

**Found by** a model tester of reports. The repeated command, with `--exclude`, exited with 3.

**Cause.** Every `--machine` had to exist, and the list identifies the rollout.

**Fix.** A name that is also excluded need not exist.

**Cost.** None.

**Test.** `RolloutTest.ResumesWithoutADeletedMachine`.
