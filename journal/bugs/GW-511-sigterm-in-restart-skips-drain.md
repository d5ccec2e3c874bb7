# GW-511: SIGTERM during a restart in place skipped the drain

**Found by** a model tester of gateway groups. Between the first handover and the new program's start, for 0.1 to 0.4 s, the signal ended
the gateway like a crash.

**Cause.** `execute_program` restored the default action, as the fix of GW-21 had required before SIGTERM started a drain. Just after the
restart, the drain was skipped too, since no controller was connected yet.

**Fix.** The signal stays blocked and pending across `execvpe`, and the new program unblocks it once it has taken the gateway back. Other
threads forward it to the main thread, because only that thread's pending signals survive. For 2 s after a restart in place, a drain waits
for a controller's connection.

An earlier program would never unblock the signal, so the successor states `unblocks_sigterm` in its confirmation. Inferring that from its
feature level was rejected: the level describes formats.

**Remains.** A restart from or into 0.3.0 has the former window.

**Test.** `test_a_sigterm_during_the_start_of_the_program_is_followed_by_a_drain` in `tests/packets/test_gateway_restart.py` failed before the fix.
