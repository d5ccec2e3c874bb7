# RST-52: a tenant's early `apply` granted later gateways

**State.** Fixed.

**Found by.** A model tester of the fixes to the store, from the source. It was reproduced on the fake cluster only.

**Symptom.** After a restore and a tenant's change, a gateway on a new machine opened the slice's address without an operator's `apply`, as in RST-40.

**Cause.** A tenant's change waited only for the vswitches' confirmation. It then confirmed the attachments itself, without `checked_gateways`.

**Fix.** It gets 503 until the attachments are confirmed too.

**Test.** `OutdatedStoreTest.EarlyApplyOfATenantGrantsNoAddressOfALaterGateway`.
