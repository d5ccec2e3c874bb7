# ISO-860: after a restore, a gateway took its socket to a deleted slice's machine (fixed)

**Found by** a model tester of reservations, as a lead. A test with fake switches showed it: with `_unknown` reserved, a gateway's new process was admitted on any machine with its stored socket or TAP name.

**Cause.** `check_relocation` compared the new scope only with reservations that have an address. Only `apply` checked `_unknown`.

**Fix.** While `_unknown` is reserved, a new process is refused unless each of its claims names the same address as its predecessor's. A VNI may stay in its site.

Admitting the process with closed ports was not built. It would need the former scope in each attachment's record.

**Cost.** Between a restore and the release, a gateway with a TCP socket or a TAP name cannot restart in a new container, and none with a socket on a new machine. Its log names the command.

**Tests.** `UnknownAddressesTest.AGatewayTakesNoStoredAddressToAnotherScope` and `ANewNetworkNamespaceIsAnotherScopeOfTcpSocketsAndTapNames` fail without the fix.
The tests of `OutdatedStoreTest` that replace a gateway's machine now release `_unknown` first.
