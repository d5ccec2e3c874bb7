# RST-33: a restored store of 0.2.0 opens no port after a cold upgrade

**Found by.** A model tester of the fixes. The fix of RST-29 caused it.

**Symptom.** Release 0.2.0 restored a backup and ran its slice. Later the controllers and gateways stopped, and started with
the new release. 0 of 100 packets arrived, and the status said "apply the slice again". All 100 arrived without the past
restore, and also if the controllers were upgraded while the gateways ran.

**Cause.** Inferred from the source, and modeled by the test: 0.2.0 does not raise an attachment's version after a restore.
`may_have_lost_writes()` therefore stays true, and the attachment needs a running gateway or an operator's `apply`.

**Fix.** The write that confirms a vswitch after a possible loss of writes records the store's generation in
`restored_generation`. If all vswitches of a slice were confirmed without that mark, 0.2.0 has already opened the slice's
addresses and granted them to nobody else since, so they need no evidence. The cost is one field.

**Rejected fixes.** These were judged from the source, and not built.

- Accept a slice that was updated after the restore. A slice's generation does not contain the store's, and a slice that
  was never updated would stay closed.
- Accept a slice with a confirmed vswitch. No record says which release confirmed it, so this reintroduces RST-29.
- Skip the check in a store without `/zinnia/rebuilds`. A restored external cluster has none either, and a slice that was
  deleted after the backup would reopen its address once every switch has restarted.

**Test.** `OutdatedStoreTest.ColdUpgradeOfARestoredStoreOpensItsPorts`. On real processes, 100 of 100 packets now arrive.
