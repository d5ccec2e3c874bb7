# RST-29: a restored slice reopened a VNI that another tenant ran

**Found by.** A model tester of the fixes to restores. Release 7ed4113 has the bug too.

**Symptom.** acme was deleted after the backup while its replicas were cut off, and beta got its VNI. After acme's gateways
restarted and the backup was restored, 100 of acme's 100 frames entered beta's segment.

**Cause.** The replicas that had missed the deletion confirmed the vswitch, which confirmed the attachments. But the release
of an address waits only for gateways, so replicas prove nothing about it. The confirmation also checked no claims.

**First fix, incomplete.** An attachment was confirmed if any gateway still held any attachment of its slice, and no other
slice's claim was reported. The address still reopened if another gateway had also missed the deletion and the new owner's
gateway had restarted. Backups of 0.1.0 were exempt, because `UpgradeTest` required their slices to start unaided. An even
earlier version took two rebuilds of a 0.2.0 store for a loss of writes.

**Fix.** Only the gateway of an address proves anything about it. When an attachment is confirmed after a possible loss of
writes, its record lists the allowed gateways that do not report it as `unconfirmed_gateways`. They get no update until they
report it, or an operator applies the slice, which checks the claims. A tenant's `apply` is refused meanwhile. Backups of
0.1.0 are no exception.

Leaving the whole attachment unconfirmed was rejected from the source: one restarted standby would have kept the active
gateway from getting keys and placements.

**Cost.** After a restore or a lossy rebuild, a gateway that has restarted or was drained serves no stored attachment until
the slice is applied again. Its attachments are unavailable, or degraded if it is a standby, and a key rotation waits.

**Tests.** In `OutdatedStoreTest`: `ReplicasThatMissedADeletionReopenNoAddress`, `GatewayThatMissedADeletionReopensNoClaimedAddress`,
`GatewayThatMissedADeletionReopensNoUnreportedAddress` and `OnlyAnOperatorReopensAddressesAfterEverySwitchHasRestarted`.
On real processes: `test_standby_that_restarted_before_a_restore_opens_no_port_until_an_apply`.

Three tests had required addresses to reopen unchecked. They now require closed ports, apply the slices, and make their
former checks: `test_data_of_version_0_2_0_opens_and_its_slices_start[backup]`,
`RestoreTest.GatewayThatRestartedAfterTheBackupGetsAHigherGeneration`, and the restore case of
`UpgradeTest.EverySliceRunsAgainOnceTheSwitchesHaveRestarted`.
