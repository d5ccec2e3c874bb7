# ISO-1223: a gateway that restarted without `--gateway` freed its addresses (fixed)

**Found by** a model tester of reservations. `apply` gave a running slice's socket or VNI to another, and about 800 frames leaked in each direction.

**Cause.** Claims counted only at processes that were gateways, and the loss of that role was no relocation.

**Fix.** An attachment holds its address at a named switch, whatever its role. The loss of the role reserves every address of the gateway, which covers `site`.
A process that gets the role back is checked in full, because its predecessor could move without a check.

**Cost.** `zinnia get reservations` lists those addresses until `zinnia release` of their slice. Neither an unchanged `apply` nor an update ends them (`ForgottenClaimsTest.OnlyAReleaseEndsTheReservationOfAFormerGateway` covers the first). The full check caused [GW-1420](GW-1420-former-gateways-refuse-each-other.md).

**Tests.** `ForgottenClaimsTest.AGatewayThatRestartsAsASwitchFreesNoAddress` and `RelocationTest.ASwitchThatBecomesAGatewayAgainIsChecked` fail without the fix. The tester's script holds for a Unix socket and a VNI.
