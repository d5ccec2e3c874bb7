# GW-1420: two containers that had started without `--gateway` refused each other (fixed, with a remainder)

**Found by** a model tester of [ISO-1223's fix](ISO-1223-former-gateway-frees-addresses.md), which caused it. Two containers of one machine had one TCP port for two tenants. Both restarted without `--gateway`, and then with it. Both were refused.

**Cause.** After a process without the role, every address counted as new on its machine. A new address conflicts with a disconnected gateway's in every network namespace, so neither could connect first.

**Fix.** The loss of the role reserves each address in the last gateway's scope. If the gateway's reservations of an address are all on the new process's machine, the address is not new there. A conflict in the same namespace is still refused.
Comparing with the predecessor's namespace was rejected, unbuilt: that process could have come from another machine without a check.

**Cost.** Such a process is not checked against the unknown namespace of a disconnected gateway, just like a gateway that restarts on its machine.

**What remains.** The refusal stays without that evidence: after a `release` of the slice and, by reading, at a feature level without reservations, or with a reservation of the address on another machine or on every machine.
By reading, one of the two can run without `--gateway` until the other has registered. Expected failure: `LostRoleTest.KnownBugAContainerIsRefusedAfterTheReleaseOfItsSlice`.

**Test.** `LostRoleTest.AContainerBecomesAGatewayAgainOutsideTheOtherNamespace` fails without the fix. The tester's script holds.
