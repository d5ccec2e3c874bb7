# ISO-820: after a restore, an attachment took a deleted slice's socket at another gateway (fixed)

**Found by** a model tester of the fixes of reservations and restores. 600 frames leaked in 3 s, although `_unknown` was reserved.

**Cause.** An attachment that kept the text of its address skipped every check for lost claims, so that it could leave a dead gateway. But a socket or TAP name at another gateway is another address.

**Fix.** `_unknown` applies to it, because that release is always possible. A gateway that has not reported blocks it too, unless the attachment's stored address is already in that gateway's scope.
For a socket or TAP name, the new gateway itself is never exempt.

A VXLAN address could still change its site while a gateway had not reported, and a socket path with `{gateway}` could move within that gateway's machine.
[Every restore now reserves `_unknown`](ISO-504-restore-frees-address.md), which covers both.

**Cost.** Such an update needs `zinnia release _unknown`.

**Tests.** `ForgottenClaimsTest.AStoredAddressIsNewAtAGatewayWithUnknownAddresses` and `UnknownAddressesTest.AStoredAddressIsNewInAnotherSite`.
