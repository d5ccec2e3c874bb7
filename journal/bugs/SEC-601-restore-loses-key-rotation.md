# SEC-601: `rotate-key` reported success after a restore had lost its request

**Found by** a model tester of the operator's tools. A request was queued behind a rotation whose key a suspect switch knew, and an earlier
backup was restored. The command exited with 0 and named that key.

**Cause.** It waited only for a single accepted key without pending switches.

**Fix.** It reads the accepted keys before its request, and succeeds only on a newer key. If the slice settles on an older one, it repeats the request.

**Cost.** One more request. An answer of a lagging controller can cause one needless rotation.

**Test.** `CliTest.RotateKeyRepeatsARequestThatARestoreHasLost`.
