# FN-190: an update after a recovery gave lost NAT ports to other subscribers

**Found by.** A model tester of rollouts and sites.

**Symptom.** After a recovery from a copy that lacked about 80 mappings, raising `recovery_ports` reused 10 of their ports in 6 s,
and lowering the end of `ports` 19. Removing `remote_replica` had the same effect.

**Cause.** The NAT computes its recovery ports and their period from its present configuration. A first fix refused only the
removal of `remote_replica`.

**Fix.** During the period, `apply` requires a subset of the present recovery ports, for at least as long. It also requires a subset
while the copy is behind or the primary is unreachable, because an update between the loss and `recover` has the same effect.
`recovery_ports: 0` is the explicit override. Keeping the range in the checkpoint would refuse nothing, but needs a format per NAT.

**Cost.** These updates wait up to 126 minutes with default timeouts. The check relies on reports, so an update within about a second
of the site's loss, or before the controller has noticed that loss, can still pass.

**Test.** `RecoveryPortsTest` and `RemoteReplicaTest.NatCannotSplitWhileItNeedsRecoveryPorts`.
