# RST-502: a restore deleted each remote replica whose switch had restarted since the backup

**Found by** a model tester of upgrades and restores.

**Symptom.** After a restore, the controller deleted a complete remote replica and started another. A site's loss meanwhile lost 500 of 500 flows.

**Cause.** A member counts as gone if another process is registered under its switch's name. The backup has the switch's former process, and the adoption waited only for the registrations of voters and learners.

**Fix.** The adoption waits for every connected member that the placement names. That alone misses a switch that connects late, so a remote replica or a retiring member is removed as gone
only when its switch has been confirmed since the restore (`is_proved_gone`). An unreachable copy is still replaced, and stays until its successor is complete.

**Cost.** Such a vswitch is confirmed up to 1.5 s later.

**Tests.** `RestoredRecoveryTest.KeepsRemoteReplicaWhoseSwitchRestartedAfterTheBackup` and `KeepsRemoteReplicaWhoseSwitchConnectsLate`. No test has the retiring member.
