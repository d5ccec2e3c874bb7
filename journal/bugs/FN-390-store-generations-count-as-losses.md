# FN-390: after a restore of the store, an empty restart left a NAT no ports

**Found by.** Review of [FN-320](FN-320-empty-restart-reuses-nat-ports.md)'s fix, which no release had.

**Symptom.** On a cluster whose store had ever been restored, a NAT with `remote_replica` created no mapping after its first empty restart, for up to 126 minutes. Five lossless rebuilds had the same effect.

**Cause.** The vswitch took its generation minus one as the number of its losses. A loss raises the generation above the store's, and a restore sets that to the Unix time.

**Fix.** The placement counts the losses. A restore adopts the count with the placement that a majority reports. Without that report, the lost writes may include losses, so the count is unknown and leaves no ports, as before.

Subtracting the store's generation needs no new field, but a loss before a rebuild and one after it would then get the same ports.

**Cost.** One field of the placement. An unknown count stays unknown until the vswitch is deleted.

**Tests.** `RemoteReplica.EmptyRestartCountsNoGenerationOfTheStore` fails without the fix. `RestoreTest.LostMajorityNeedsAnOperatorAfterARestoreAndKeepsThePrimarysState` covers the unknown count.
