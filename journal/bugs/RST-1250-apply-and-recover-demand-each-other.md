# RST-1250: after a restore, `apply` and `recover` each demand the other (open)

**Found by** a model tester of the operator's tools. An update after the backup added a vswitch, whose three switches restarted before the restore. No packet passed, and both commands were refused.

**Cause.** `check_shard_adoption` refuses a vswitch that neither the store nor a switch has, and no acceptance of a loss ends that. `check_recovery_order` checks the stored specification, which lacks the vswitch.

**Workaround,** as the tester reported. Apply the file without that vswitch and with `--allow-packet-loss`, and then the real file. The other vswitches keep their flows.

**Proposed fix,** not built. `recover --accept-state-loss` records the acceptance on the slice, and `apply` then creates the vswitch with `StateLost`. That needs a field in the slice's record, and a record for a slice that the store lacks.
Creating it once all registered switches are connected is unsafe, because switches that joined after the backup may hold it.

**Expected failure.** `OutdatedStoreTest.KnownBugALostVSwitchThatTheBackupLacksBlocksApplyAndRecover`.
