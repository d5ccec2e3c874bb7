# REP-18: a backup that reboots during a capped move is not repaired

**Found by** a model tester of the fixes of recoveries and repairs.

**How it showed.** A backup's machine, the only usable spare, was down for 2 s during a capped move. No repair started in 15 s, and a restart of the primary then raised `StateLost`.

**Cause.** A move does not yield to a repair that repeats a failed copy, or repairs that keep failing would use up its attempts. But the failure on record was the move's own, and concerned a process that no longer existed.

**Fix.** The failure of a switch no longer counts once it has restarted. And a move yields to any repair until a repair has failed since the last handoff, which covers a switch that was only paused.

**Cost.** After each handoff, a move can lose one attempt to a repair that fails.

**Tests.** These `ProtectionTest`s fail without the fix: `BackupThatRebootsDuringACappedMoveIsRepaired`, `LearnerThatRebootsDuringARepairIsUsedAgainDuringACappedMove` and `SwitchThatFailedOnlyInAMoveIsUsedForARepairDuringIt`. A first version of the last used two moves and passed without the fix, because the vswitch was idle and protected between them, which clears the failures.
