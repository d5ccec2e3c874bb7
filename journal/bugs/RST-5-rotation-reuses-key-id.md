# RST-5: a rotation after a restore reused a key ID

**Found by.** Two model testers, of restores and of links.

**Symptom.** `rotate-key` succeeded, and no frame arrived afterwards. Drops were counted as `tunnel_unauthenticated`.

**Cause.** The new key was numbered from the backup's, so one ID had two secrets, and switches kept the cached receive
keys of the former one.

**Fix.** A rotation starts only from adopted keys (RST-4) and in a confirmed slice. A key that only a disconnected
switch has was never sent with, so no switch has cached it.

**Cost.** `rotate-key` is refused until the slice is confirmed.

**Test.** `OutdatedStoreTest.RotationStartsFromTheKeyInUse`.
