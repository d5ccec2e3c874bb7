# OPS-601: a cordon could not be lifted after its last switch was deleted

**Found by** a model tester of the operator's tools. After `drain --machine` and `delete switch`, `uncordon --machine` said "unknown
machine", and the reinstalled machine joined cordoned.

**Cause.** The name was checked against the registered switches only.

**Fix.** `uncordon` also accepts a machine, a site or a rack's full path that has a stored cordon. The deletion still keeps the cordon, so
that a machine under maintenance gets no replica when it returns.

**Test.** `FleetTest.TheCordonOfAMachineWithoutSwitchesCanBeLifted`.
