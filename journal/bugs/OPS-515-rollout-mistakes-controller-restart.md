# OPS-515: a rollout stopped two controllers together (fixed from release 0.3.1 on)

**Found by** a model tester of outside assumptions. With a command that returns before the reboot, a controller was "done" without a restart, and the store then had no quorum for 15 s.

**Cause.** The rollout took an endpoint's first answer, and any gap in its events, for a restart. A pause causes the first, and a rebuild of the store the second.

**Fix.** `/v1/status` has the process's `incarnation` and `uptime_s`. A controller has restarted if it started after the command. The incarnation alone cannot decide for a controller that did not answer before the command:
it may have been paused or down. The uptime alone could grow too slowly in a suspended virtual machine, so the earliest start time of each incarnation counts.

**What remains.** A controller of 0.3.0 or earlier reports neither. Its first answer no longer counts, but a gap in its events still does, since nothing else shows a restart into the same release.

**Cost.** None.

**Test.** `ProcessMonitorTest.NeitherAFirstAnswerNorLostEventsAreARestart` fails with the former rule.

**A side effect,** found by a model tester of the fix. A rollout whose command starts a stopped controller of 0.3.0 waits for its timeout and fails, unless it has `--restart-optional`.
