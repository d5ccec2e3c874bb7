# OPS-73: a controller without a quorum advised another `apply`

**State.** Fixed.

**Found by.** A model tester of the operator's procedures.

**Symptom.** It said of a healthy slice: "it runs a newer configuration than the store holds; apply the slice again".

**Cause.** It took a configuration that its cache lacked as lost by the store.

**Fix.** A version that is not of an earlier store generation is not lost. The detail now says that the controller waits for its record.

**Test.** `OutdatedStoreTest.ReplicaWithoutAQuorumDoesNotAskForAnotherApply`.
