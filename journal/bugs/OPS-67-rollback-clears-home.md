# OPS-67: a rollback cleared a displaced vswitch's home

**State.** Fixed.

**Found by.** A model tester's lead, reproduced in the fake cluster.

**Symptom.** After a drain and a failed whole-slice move, a rebalance did not return the vswitch that had moved back.

**Cause.** The committed move cleared `home_switches`, and the rollback did not restore them.

**Fix.** A move records them, and its rollback restores them.

**Cost.** One optional field in the store. A move that an older controller starts or reverses behaves as before.

**Test.** `SliceRollbackTest.DisplacedVSwitchReturnsHomeAfterARollback`.
