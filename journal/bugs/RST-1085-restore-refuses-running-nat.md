# RST-1085: after a restore, `apply` refuses the running file of a NAT of 0.3.0 (partly fixed)

**Found by** a model tester of FN-946's fix. Under 0.3.0: a backup, a change of `ports`, and a loss of state. Controllers of this release then restore the backup, and refuse the running file for 7,560 s.

**Inferred cause.** An outline of 0.3.0 has no NAT settings, so `get_running_config` compares the file with the backup's.

**Fix.** The rule protects the alternating ranges, which a switch of 0.3.0 does not have. It is skipped if every replica of the newest reported placement is connected and supports only levels below 4.
Such a NAT then accepts the updates that it accepted under 0.3.0. `Level3RestoredNatTest.TheRunningSpecificationIsAcceptedOnSwitchesWithoutPortRanges` fails without that. The tester's script was not available.

**What remains.** The refusal, if a replica is disconnected or already runs this release, and that of the rule for `remote_replica`. The tester proposed to skip the rule when the running settings are unknown. A file that really changes `ports` would then pass too, and replies could reach other subscribers. The refusal is the smaller harm.

**Expected failure.** `RestoredNatTest.KnownBugAnOutlineWithoutNatSettingsRefusesTheRunningSpecification`. `TheRunningSpecificationIsAccepted` is its control.
