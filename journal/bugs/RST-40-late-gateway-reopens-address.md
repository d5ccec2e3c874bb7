# RST-40: a gateway that registered after a restore reopened a deleted slice

**Found by.** A model tester of the fixes to the store. RST-29's second fix reintroduced it; 7ed4113 leaks too.

**Symptom.** A gateway that the backup lacked started 8 s after the others. It opened the `site` attachments of a deleted
slice, which then took 100 of the new owner's 100 packets.

**Cause.** `unconfirmed_gateways` named only the gateways that were registered at the confirmation.

**Fix.** While that list is not empty, every allowed gateway that is no member yet joins it, in the transaction that makes it one.

From the source, a new gateway still becomes a standby if all known gateways of the site hold the attachment. That leaks only
if every one of them has missed the deletion.

**Cost.** Until the slice is applied, a new or undrained gateway is no standby of such an attachment.

**Test.** `OutdatedStoreTest.GatewayThatRegistersAfterARestoreOpensNoUnconfirmedAddress`.
