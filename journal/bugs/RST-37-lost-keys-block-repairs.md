# RST-37: lost keys blocked the replacement of a failed member

**Found by.** A model tester of restores, before the release of RST-4's fix.

**Symptom.** With switches of 0.2.0, a key rotation after the backup and a member lost during the restore, the vswitch
was still degraded after 85 s. With `backups: 1`, no packet passed after `recover`.

**Cause.** The new key waited for every member. The failed one leaves only after a copy, which needs the key.

**Fix.** From 3 s after the restore, the key does not wait for a disconnected switch that has restarted, that another
switch suspects, that its primary cannot reach, or that a recovery has left out.

**Cost.** Such a switch, if it still runs, exchanges no frame of the slice until it reaches a controller. A switch that
is only disconnected still delays the key and the repairs.

**Test.** `LostKeysTest`.
