# ISO-28: a former tenant's client could connect to the next slice

**Symptom.** Found by reading the manual. A stream client reconnects by design, and another slice could have its Unix socket or loopback port as soon as the gateway had closed it.

**Cause.** The release of an address waited only for the gateway, which knows nothing of a client that is still retrying.

**Fix.** Sockets and TAP names are [reserved](../address-reservations.md) until `zinnia release`. That includes the real path behind a symbolic link, and other paths of a bind mount.

**Cost.** One command before another slice reuses the address.

**Tests.** `ReservationsTest.EachKindOfAddressIsReservedInItsScope`, and `tests/packets/test_claims.py` on real processes.
