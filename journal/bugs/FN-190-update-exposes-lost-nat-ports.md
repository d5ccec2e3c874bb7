# FN-190: an update after a recovery gave lost NAT ports to other subscribers

**Found by.** A model tester of rollouts and sites.

**Symptom.** After a recovery from a copy that lacked about 80 mappings, raising `recovery_ports` reused 10 of their ports in 6 s,
and lowering the end of `ports` 19. Removing `remote_replica` had the same effect.

**Cause.** The NAT computes its recovery ports and their period from its present configuration. A first fix refused only the
removal of `remote_replica`.

**What failed.** A second fix allowed a subset of the recovery ports, and other ones while reports showed a current copy. An update within about a second
of the site's loss, or before the controller had noticed it, still passed. A subset is not safe either: the lost primary then allocates the released ports
as ordinary ones, and a copy that lacks the update recovers into them.

**Fix.** The recovery ports never change while a copy exists, or during the period. A new copy starts only after the configuration has committed, so a copy and
every later state of the primary have the same ports, whatever any report says. The period cannot be shortened while it lasts. `recovery_ports: 0` is the explicit override.

An update that takes effect once the copy has it would refuse nothing. It needs two phases that survive failovers, and a rule for an unreachable copy, for a setting that rarely changes.

**Cost.** A change takes two updates, without and with `remote_replica`, and so a new copy. After a recovery it waits up to 126 minutes with default timeouts.

**Test.** `RecoveryPortsTest`, of which `PortsChangeOnlyWithoutCopy` fails with the second fix, and `RemoteReplicaTest.NatCannotSplitWhileItNeedsRecoveryPorts`.
