# RST-40: a gateway that registered after a restore reopened a deleted slice

**State.** Fixed, by the second attempt.

**Found by.** A model tester of the fixes to the store. RST-29's second fix reintroduced it; 7ed4113 leaks too.

**Symptom.** A gateway that the backup lacked started 8 s after the others. It opened the `site` attachments of a deleted
slice, which then took 100 of the new owner's 100 packets.

**Cause.** `unconfirmed_gateways` named only the gateways that were registered at the confirmation.

**Fix.** While that list is not empty, every allowed gateway that is no member yet joins it, in the transaction that makes it one.

From the source, a new gateway still became a standby if all known gateways of the site held the attachment. That leaked
if every one of them had missed the deletion.

**Cost.** Until the slice is applied, a new or undrained gateway is no standby of such an attachment.

**Test.** `OutdatedStoreTest.GatewayThatRegistersAfterARestoreOpensNoUnconfirmedAddress`.

## Second attempt

The first fix ended when the list became empty. The record now also keeps `checked_gateways`, the name and machine of every
gateway that was examined since the loss. Any other starts as unconfirmed, however late it comes. That includes a gateway's
replacement on another machine, which had the same leak. Only an operator's `apply` clears the list, even if nothing else changes.

**Cost.** Until a slice has been applied once after a restore, no new gateway machine opens its ports.

**Tests.** `OutdatedStoreTest.NewGatewayOpensNoAddressIfAllOthersMissedTheDeletion`,
`GatewayOnAnotherMachineOpensNoAddressThatItsPredecessorConfirmed` and `UnchangedApplyGrantsTheAddressesOfLaterGateways`.
