# ISO-822: with a gateway of 0.3.0, a restore freed a deleted slice's VNI (fixed)

**Found by** a model tester of the fixes of reservations and restores. 600 frames leaked in 3 s.

**Cause.** Any `Hello` of the stored process counted as a complete report, but release 0.3.0 sends no former attachments.

**Fix.** Such a gateway gets the reservation `_unknown` when it connects to a store that has lost writes, or is replaced or deleted before its confirmation. Its record notes the generation
of the loss. Reserving at the confirmation would be too late, because that waits for the adoption of its slices, and reserving until then would undo each release.

**Cost.** After a restore with gateways of 0.3.0, the first new address needs `zinnia release _unknown`.

**Test.** `Level3ClaimsTest.AGatewayThatReportsNoFormerAttachmentsNeedsOneRelease`.

[Every restore now reserves `_unknown`](ISO-504-restore-frees-address.md), which has replaced this rule.
