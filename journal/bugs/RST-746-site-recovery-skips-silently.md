# RST-746: after a restore, `recover --site` skipped vswitches and reported success (fixed)

**Found by** a model tester of restores. The command printed "no vswitch waits" and exited with 0, while 0 of 100 flows passed. The slice, or its switches, were later than the backup.

**Cause.** It examined only stored vswitches, and took the unknown site of an unregistered switch for another site.

**Fix.** Once it has nothing more to recover, the request fails with the names of such slices and the next command. It applies the same selection to the vswitches that only a replica or a gateway reports.
It cannot recover them itself: a slice that the store lacks has no specification, and a switch of unknown site may be merely cut off.

**Cost.** The last request reads every connected switch's reports once.

**Tests.** The three `SiteRecoveryTest.NamesASlice*` tests fail without the fix. The tester's script holds in both variants.
