# OPS-193: a resumed rollout ran a second command beside the first

**Symptom.** After a second Ctrl-C, the repeated rollout started the command for a machine whose former command still ran.

**Cause.** A claim counted as abandoned once `zinnia` had exited, but the command outlives it.

**Fix.** The `started` record holds the command's process ID, and a rollout on the same host waits for that process, even with `--take-over`.
The shell blocks on a pipe until the record is stored, so no command runs unrecorded. Killing the command instead would interrupt
an installation, and would not cover SIGKILL.

**Cost.** A reused process ID delays the rollout until its timeout. Another host cannot see the process; there `--take-over` remains the operator's assertion.

**Test.** `test_a_resumed_rollout_waits_for_the_former_command` in tests/store/test_rollout.py fails without the fix.
