# ISO-824: `_unknown` covered only the backup's machine of a gateway (fixed)

**Found by** a model tester of the fixes of reservations and restores. The gateway had moved after the backup, and about 610 frames leaked in 3 s through a second gateway on its new machine.

**Cause.** The reservation had the scope of the stored process.

**Fix.** It has no scope. Adding the current machine would still miss one that the gateway had in between.

**Cost.** While `_unknown` is reserved, new sockets and TAP names are refused at every gateway, as VXLAN addresses already were.

**A gateway that has not reported** still blocked new sockets and TAP names only on its stored machine. Without that scope, one dead gateway would block them everywhere, and it cannot be deleted while it is in use.
`_unknown` has no such problem, and [every restore now reserves it](ISO-504-restore-frees-address.md).

**Tests.** `ForgottenClaimsTest.UnknownAddressesMayBeOnAnyMachine`, and `UnknownAddressesTest.ASilentGatewayMayHaveChangedItsMachine`, which replaces the expected failure.
