# OPS-54: a switch stayed on standby although a recovery had put a replica on it

**Found by.** A model tester of operations, from the source.

**Symptom.** After a consolidation and the loss of all replicas, the new set's switch was still listed as on standby.

**Cause.** `create_empty_set` did not call `claim_switches`, unlike moves and new slices.

**Fix.** It does.

**Cost.** None.

**Test.** `OperationResultsTest.EmptyReplicaSetTakesItsSwitchesOffStandby`.
