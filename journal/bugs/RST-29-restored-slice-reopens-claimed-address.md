# RST-29: a restored slice reopened a VNI that another tenant ran

**Found by.** A model tester of the fixes to restores. Release 7ed4113 has the bug too.

**Symptom.** acme was deleted after the backup while its replicas were cut off, and beta got its VNI. After acme's gateways
restarted and the backup was restored, 100 of acme's 100 frames entered beta's segment.

**Cause.** The replicas that had missed the deletion confirmed the vswitch, which confirmed the attachments. But the release
of an address waits only for gateways, so replicas prove nothing about it. The confirmation also checked no claims.

**Fix.** After a loss of writes, an attachment is confirmed only if a gateway still holds an attachment of its slice, and no
other slice claims the address where it would be opened again. Otherwise it waits for an operator's `apply`, which checks
the claims. That includes a restore after every switch has restarted. A tenant's `apply` is refused meanwhile.

**Cost.** A slice whose gateways all restart between the loss of the store and the restore stays closed until it is applied
again. After the loss of a whole installation, that is every slice.

**Tests.** In `OutdatedStoreTest`: `ReplicasThatMissedADeletionReopenNoAddress`,
`GatewayThatMissedADeletionReopensNoClaimedAddress` and `OnlyAnOperatorReopensAddressesAfterEverySwitchHasRestarted`.

`test_data_of_version_0_2_0_opens_and_its_slices_start[backup]` had required the addresses to reopen unchecked, and now
applies the slices first.

**Failed attempt.** The first version took two rebuilds of a 0.2.0 store for a loss of writes, and kept its ports closed.
The `[store]` case of that test failed, and is unchanged.

**Still open.**

- The address reopens if the replicas and another gateway of the slice missed the deletion, and the new owner's gateway
  reports nothing: `KnownBugGatewayThatMissedADeletionReopensAnUnreportedAddress`. The reports then equal those after a
  plain restart of one gateway, whose port `RestoreTest.GatewayThatRestartedAfterTheBackupGetsAHigherGeneration` requires
  to reopen without an operator.
- A backup of release 0.1.0 still starts all its slices once every switch has restarted. The first version of the fix had
  no such exception, and failed `UpgradeTest.EverySliceRunsAgainOnceTheSwitchesHaveRestarted`, a published upgrade path.
