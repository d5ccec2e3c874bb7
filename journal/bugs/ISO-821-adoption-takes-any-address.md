# ISO-821: a slice with one unknown address could take any address (fixed)

**Found by** a model tester of the fixes of reservations and restores. The adopting `apply` named a deleted slice's VNI, and 601 frames leaked in 3 s.

**Cause.** Two slices with unknown addresses must not block each other. That exemption also skipped `_unknown`, which blocks nothing for good.

**Fix.** No slice is exempt from `_unknown`. Exempting only the unknown attachment would leave the reported leak, because nothing can verify its address.

**Cost.** If a gateway has restarted while the store was down, a slice that got its address there after the backup needs `zinnia release _unknown` before its `apply`.

**Tests.** `ForgottenClaimsTest.AGatewayThatRestartsBeforeARestoreBlocksNewAddresses` and `OutdatedStoreTest.GatewayThatRestartsAfterTheRestoreGetsNoFormerSocket` had required
the exemption. They now require the refusal, and success after the release.
