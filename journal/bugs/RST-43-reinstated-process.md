# RST-43: a restore locks out a switch process that was once replaced

**State.** Fixed.

**Found by** a model tester of the controller fixes. The fix of RST-38 caused it.

**How it showed.** A process was refused as replaced, and registered again after its replacement's deletion. After the restore of a backup older than that process, it could not register. Its log asks for a restart.

**Cause.** `SwitchDaemon::is_replaced_` was never cleared. A backup that listed the process as replaced locked it out too.

**Fix.** The controllers send the registered process its [registration](RST-38-former-process-displaces-replacement.md), which clears the flag. If a lagging controller sent
it, the next refusal sets the flag again. A higher registration version outranks a backup's lists of former processes.

**Tests.** `test_process_that_registered_again_registers_with_a_restored_store`,
`LostRegistrationTest.ProcessThatRegisteredAgainOutranksTheReplacementInTheBackup`.
