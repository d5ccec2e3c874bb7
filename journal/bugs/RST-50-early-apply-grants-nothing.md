# RST-50: an `apply` right after a restore granted no later gateway

**State.** Fixed.

**Found by.** A model tester of the fixes to the store. RST-40's second fix caused it.

**Symptom.** `apply` printed `unchanged`, but a gateway that was added later stayed unconfirmed.

**Cause.** The request succeeded before the attachment's confirmation, which then filled the `checked_gateways` that it should have cleared.

**Fix.** An unchanged `apply` gets 503 until those attachments are confirmed, and the command retries.

**Test.** `OutdatedStoreTest.EarlyApplyOfAnOperatorGrantsTheAddressesOfLaterGateways`. Both variants of the tester's script held in 5 of 5 runs.
