# RST-1085: after a restore, `apply` refuses the running file of a NAT of 0.3.0 (open)

**Found by** a model tester of FN-946's fix. Under 0.3.0: a backup, a change of `ports`, and a loss of state. Controllers of this release then restore the backup, and refuse the running file for 7,560 s.

**Inferred cause.** An outline of 0.3.0 has no NAT settings, so `get_running_config` compares the file with the backup's.

**Why it stays.** The tester proposed to skip the rule when the running settings are unknown. A file that really changes `ports` would then pass too, and replies could reach other subscribers. The refusal is the smaller harm.

**Expected failure.** `RestoredNatTest.KnownBugAnOutlineWithoutNatSettingsRefusesTheRunningSpecification`. `TheRunningSpecificationIsAccepted` is its control.
